# 870: What does the last check find?

**This still holds.**

An internal review by someone who wrote none of the product listed what the brief and the manual promise, read `promisecheck`'s judges, rehearsed, and then checked the release.

## The rehearsal

It ran from `ff64694b` on, beside other work that took the load average from 50 to 250, so it says nothing of speed.

**Chance left most faults out.** A mix of all faults begins a round with a given lone one once in 115 times, and nothing said which had come. A longer run would still be luck, and would outlast the replay's minute.
So `-each` begins each round with a kind that has not come, and the summary names those that never did. Two runs side by side, of the lone faults and of the others, then have every kind in 13 minutes.

| Found | By | |
| --- | --- | --- |
| After a burst the office could not read the balances for 214 s | Seed 8701, the first with an overload | Fixed: [N870](../bugs/N870-a-busy-chain-froze-the-standing.md) |
| A restored office with no follower gave gates its backup's standing, which `27ebbd79` did not | An earlier review's script. It had stopped setting its scene, since its collects named no protocol | Fixed: [N832](../bugs/N832-a-backups-balances-replaced-the-gates-standing.md) |
| `kestrel replay` outlasted its minute | Seed 8702, as 7907 had | The product's, and fixed: [N871](../bugs/N871-a-replay-waited-for-round-trips.md). 7907's other limit was met: one archive gave 1,024 blocks in 1.3 and 2.6 s |
| A refund never ended well | Seed 8702 | The judge's error. Its sale was confirmed under `snapshots` and went with the disks, as P7 allows |
| Nodes did not come back in time, and two repeats of guaranteed fares named the positions from before a fallback | Seeds 8705 and 7907, whose recorders lacked a processor for 143 and 117 s | Starvation. For a minute the sequencer could not read the headers of one survey in its 5 s, so it was cut off with no cut on record. Both payees were paid. No judge was changed |

**What changed in the judges.** The second reading of [791](../incidents/791-a-second-reading-of-two-excuses.md)'s changes found them as strict as the promises. It closed these gaps:

- An upgrade's pause was not measured. It must now be at most 10 s.
- A sequencer that cannot know the state was allowed no single balance, but could have given a list of them.
- A refund of a sale that was never charged would have passed. It now fails, and only such a refund need not end well.
- `split` was not in CI, and finds a commit with no majority only by luck. `leader-split` leaves the leader one replica at another site that has a gateway. It caught that planted fault on two seeds of two, and adds about 12 s to a test.
  A first form, which took the next site whether or not it had a gateway, caught nothing.

These gaps stay. A confirmation that moves within 40 blocks of any fallback is excused, and refusals and balances near it are not judged. Nothing here uses a tariff, a browser or a production chain.
