# 308: `promisecheck` could not have seen a gate that stayed stuck

An internal review, by somebody who wrote none of it, read `dac6df2f` and the changes to the product from `1e115ef7` to `4a7ff835`, but for generated assembly. It found no wrong answer and no lost data.

## What the checks lacked

**Row 56 asked one gate of 32, drawn at random, and drew again until one confirmed a tap.** So [133](133-review-of-sites-and-gates.md)'s "no gate stayed stuck" rested on little.
Now each gate must confirm one after every round, and each gateway by itself. With gates planted that sometimes never dial again, the row broke in its first round.

The three faults that went unnoticed in [236](236-review-of-the-promises-with-tests-of-their-own.md) each have a test. The office's books lose power, an archive spoils what it is given, and a backup is compared with its node file by file.
Upgrades, the first appointment and farewells had faults planted only in a record. They now have some in the product, and so have rows 129, 130, 132, 133 and the new 134 to 136. All 18 were caught.
Rows 100 and 101 still have only corrupted records, and no fault has been planted in `drill years`.

## promisecheck

| Seed | Code | Faults | A second | Taps | Faults injected | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 985001 | `1e115ef7` | all, `-released` | 500 | 104,377 | 44 | none |
| 985003 | `c34f8c66`, small | those of rebases, keys, followers and disks | 500 | 106,571 | 49 | none |
| 985004 | `f6fcb6c7` | false-farewell, farewell, vouch; ext4 | 300 | 78,459 | 8 | none |
| 985005 | `73b4bf5e`, small | those of rebases, power and disks; ext4, `-released` | 500 | 104,244 | 23 | none |
| 985006 | the same | the same with full disks and one release; snapshots at 60 kB | 400 | 74,026 | 20 | none |
| 920202 | `5f7b7106` | single, at a load of 110 to 150 | 2,000 | 289,446 | 12 | **59, in 10 faults: up to 4.1 s** |
| 920202 | `05b3fd84` | single, on eight cores of its own | 2,000 | 285,158 | 19 | none. The longest wait was 335 ms |
| 564205 | `05b3fd84` | sites, likewise | 2,000 | 290,369 | 17 | none. 236 ms |
| 985101 | `05b3fd84` | all | 500 | 70,127 | 44 | none |
| 985102 | `7af1e76e` | all; ext4 | 1,000 | 151,907 | 23 | none |
| 985103 | `7af1e76e` | all, `-released` | 1,000 | 178,054 | 35 | none |
| 985104 | `7af1e76e` | all; snapshots at 200 kB | 1,000 | 150,317 | 28 | none |
| 985105 | `7af1e76e` | false-farewell, farewell; ext4 | 500 | 58,537 | 4 | none |
| 985201 | `266c88d1` | all | 1,000 | 121,607 | 20 | none |
| 985202 | `266c88d1` | all; ext4 | 1,000 | 184,245 | 12 | none |
| 985203 | `266c88d1` | all; snapshots at 200 kB | 1,000 | 142,054 | 16 | none |
| 985204 | `266c88d1` | site, new-key, hung-archive | 500 | 59,951 | 5 | none |
| 985301 | `4a7ff835`, small | reorgs, kills and lost disks, for 35 s | 500 | 23,183 | 28 | none |
| 985302 | the same | reorgs, kills and power cuts, for 35 s; ext4 | 500 | 21,801 | 17 | none |
| 985303 | `4a7ff835` | reorgs, kills, pauses and lost disks, for 35 s | 1,000 | 53,757 | 22 | none |

From `05b3fd84` on, 86 promises held, and no run checked these: 6, 60, 61, 62, 63, 64, 65, 68, 69, 75, 76, 78, 79, 80, 81, 82, 85.
**`4d1722a0`, `89c063cd`, `0aca5ec4` and `d18a61c7` came late.** They had one reading and the last three runs, and none with all faults, single faults or two releases.

All but two shared their cores. In the run that broke row 59 the recorder itself lacked a processor for 39 s, and a base node's death cost over a second too. We put it down to the machine, and did not trace it.

**These runs are too small for four new paths,** which were reached otherwise:

| Path | It begins at | Trial |
| --- | --- | --- |
| A final payment's attempt is read from its batch (`872563bc`) | 65,536 later admits | The "small" program keeps 16 |
| A snapshot names the final state and its changes (`f6988acc`) | 65,536 accounts | That of `73b4bf5e` needs none, and panics if a rebase cannot hash an ID again. The unchanged one passed `drill chaos --scale 0.02`, with 80,000 accounts, at seeds 985009 and 985017 |
| A recent block is only a stub in memory (`0aca5ec4`) | 1,024 transactions in it | That of `4a7ff835` needs one. The unchanged one was not tried on such blocks |
| Sorted buckets in the verifier (`08c50d11`) | 2,048 signatures | 120 groups of up to 6,400, two in three with one forgery, each with IFMA and with AVX2. The group's equation was right each time, with no fallback to hide it |

## Other trials

- **The farewell.** Seven times in seeds 985004 and 985105 a member came back with a farewell and without its commits. It waited each time.
- **`dac6df2f`** is sound, and left the case that [N940](../bugs/N940-a-gate-trusted-a-dead-gateway-for-a-second.md) admits. In 5,400 scripted histories a gateway fell silent at a random time, with up to a tenth of the taps slow everywhere.
  Three cost a good fare over 500 ms, and at most 612. At `5f7b7106` none did, and the longest was 383.
- **Gates now change lines more readily, which might void a busy sender's payments.** Four senders each sent 9,000 in order, with plain nonces or orders and with or without a standby, while the gateways were paused at random. All were confirmed.

## The tests and drills that were changed

None has a looser limit or a lighter load.

| | |
| --- | --- |
| The years drill counts a replica's attempts again, and the offline drill's gates make their own dials again | Stricter: both things that [271](271-review-of-direct-writes-and-a-lost-site.md) noted are put back |
| The offline drill's districts have a ballast, and its office a quarter of the threads | The same riders and limits. Its waits include fewer collections than before |
| `TestTheAttemptThatPaidIsNeverSimplySpentWhileItsTicketLives`, `TestTrustInAGatewayEndsWithinARidersWait`, the log's power cuts | Stricter |
| The verifier's tests | All four windows, and a proof for larger limbs. `pick` negates, and has a test but no proof |
| `TestALargeCommandIsFollowedByALongerTime`, the office's test of its schedule | The same claims, of the new formula and by outcomes |
| The test of purity | It lets the rules prefetch, by two functions |
