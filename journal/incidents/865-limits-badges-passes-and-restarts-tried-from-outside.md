# 865: Limits, badges, top-ups, passes and a follower's restart, tried from outside

An internal review, by a reader who wrote none of them, ran the parts of 820, 830, 840, 841, 842 and 850 as real processes on one machine.
For wrong clocks and long outages the program was built with an overlay that adds a number of seconds to `time.Now`. So nothing has yet waited 22 hours.

## Found and fixed

Each has a test.

| | Cause | Fix |
| --- | --- | --- |
| A gate whose clock had been put right since it last heard the office had no limit across restarts. Run once for each scan, it opened 6 of 6 for one key, where the limit is 3. One whose clock had jumped ahead gave 3 more at each start | Its own time was days ahead of its records', which have the code's, so a replay aged them all. [830](../decisions/830-how-do-the-default-limits-carry-a-week.md) had foreseen that only of riders who lie | A replay counts from the passage, whose record has the gate's time. Both now give 3 |
| `kestrel up` never started again once one of its gates was revoked, and only a running office can undo that | It took the refused journal for a failed start | It goes on |
| In Santiago, a pass whose last day was 4 September 2027 ended at 23:00. A day pass to follow it would have ended as it began, and a week's would have lost a day. Found by reading, and shown by the test | That midnight does not exist, and `time.Date` chose the side before | Passes and `feed_start_date` use the function that the commands had for this |
| The desk, the wallet and an inspector showed a pass that had yet to begin as held. With two sold and the first ended, she was charged fares under it | Only its end was printed | It says "from" |

A `missing_exit` above the dearest leg raises the entry charge, which the manual now says.

## What held

| Part | Tried |
| --- | --- |
| Limits | One key at 21, 23, 44 and 46 hours, with a restart each time. Eight rides at three gates, and the office at 21 and 23 hours. A journal that `27ebbd79` wrote. A gate that always starts in 1970 keeps the old bound, as stated |
| The standing | A gate that is enrolled late, revoked and restored; an office from a backup; new gates a day and a year out, both ways; an office two days ahead and then right. A gate and a rider of `27ebbd79` beside the new office, and `up` on that release's directory. No honest gate or rider was shut out, and a stranger was refused |
| Top-ups | A paid key for another address after a restore, and twice while the first deposit could still be undone. Each key had one deposit, and the other address lost its credit |
| A follower with 70,000 accounts | 82 restarts, 77 of them after kills, most in its first second, with reorgs of up to 40 while it was down. A damaged, a short and a missing file, and an old directory. Seven backups of the base chain, 12 to 60 blocks old. Six accounts' balances and whole histories always came to equal those of a follower that had run on, or replayed from the genesis. Until a restored chain regained its height it answered `unavailable` |
| Passes and missing exits | A sale that is repeated, two at once, one for a network, and each at gates. Eleven `caps.csv`, good and bad |
| Addresses and orders | 900 texts, with wrong checksums, spare bits, mixed case and look-alike letters, through this program and `ff64694b`. Every verdict and message was the same |

Not tried: a power cut, TLS, PostgreSQL, and a standing so large that it comes in pieces.

## Left as it is

- If a provider gives one key to two addresses across a restore, the first one's repeat is also `key_reused` for the 40 blocks in which its deposit cannot be seen. Later it is `paid`.
- An office that starts with no base node takes a minute to tell a provider `unavailable`.
- A restore undoes later revocations of gates and tokens, so a stolen gate reads the standing again until the command is repeated, as the manual asks.
- A pass is sold to follow her last one of that name, even if she has none today.
- `caps.csv` takes a pass with a name of over 200 bytes, or by reading with over 16 networks. By reading, the desk then refuses to sell it.

## The review's own mistakes

Two first comparisons agreed and showed nothing: both followers said `unavailable`, since the base node had been paused to hold the height, and both programs failed before they read the text.
The first runs' load had no forced payments, through a wrong command, so the kills at a start, the damage and two restores were run again with them.
