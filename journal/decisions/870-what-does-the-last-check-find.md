# 870: What does the last check find?

**This still holds.**

An internal review by someone who wrote none of the product listed what the brief and the manual promise, read `promisecheck`'s judges, rehearsed, and then checked the release.

## The check

It ran once, on one 32-core EPYC with IFMA, its parts side by side on 5 to 10 cores each. Nothing was run again, and no limit was changed.
The commit is `13248316`. Only the drill `outage` and seed 8801's lone faults ran on `73a87137`, which lacks that commit's fix of the sequencer and some wording.

### Each promise

The rows are those of [`promisecheck`](../../lab/promisecheck/PROMISES.md). "Not checked" means not here: most such promises have tests of their own.

| Promise | Checked by | |
| --- | --- | --- |
| No fork has more money than was locked (P1) | Rows 1, 139; every drill | Held |
| A deposit waits 64 blocks, and no reorg takes it back (P2) | 2, 3; `reorg` | Held |
| A forced request runs in order and in time, whatever the operator does (P3) | 4, 5, 201; the three outages | Held |
| Nothing contradicts a final batch (P4) | 7 | Held |
| Anyone can claim a final burn, once, with no operator (P5) | 8 to 10, 37; `exodus` | Held |
| Every replay has the same roots (P6) | 11 | Held |
| A confirmation becomes final, and a guaranteed payee is paid (P7) | 15 to 18, 138; the riders who queue all | Held, within P7's limits |
| A fault makes no answer wrong, and an old disk catches up first (P8) | 24 to 55, 57, 66, 103 | Held |
| All comes back by itself, and the runbook's commands work | 56, 67 | **Broken** on two seeds, by the checker's omission: see below |
| Five members go on without any two, or a site | 70, 100, 102 | Held |
| One fault, or a lost site, costs no tap over 500 ms | 59, 101, at 500 taps a second | Held: 314 ms in 11 faults, and 368 in 10 |
| The operator confirms a fare at one gate (P11) | 19 to 22 | Held |
| One order is charged once, and a refusal stays one (P12) | 12, 23, 74, 86, 137 | Held |
| An overload loses no confirmation | 79 | Held |
| `busy` never stands for an outage | 30 | **Broken** for one tap, by the checker's error: see below |
| An honest rider passes with no operator, her ride is paid, and risk is bounded | 104, 107 to 109 | Held |
| A ticket opens a gate once, and the books have every passage | 105, 113, 114 | **Broken** for one ticket, within a stated limit: see below |
| Refunds and payouts are paid once, and commands tell the truth | 51 to 54, 71 to 73, 116 to 121 | Held |
| What each release stored opens whole, and an upgrade pauses confirmations for at most 10 s | 98, 99; the upgrades below | Held: 1.07 s |
| 30,000 payments a second go on through the brief's three disasters | [The drills](../runs/drills.md#results-with-protocol-5) | Held. **Their p99 of 50 ms was missed** |
| No flood blocks an exit (P9), and memory is bounded (P10) | | Not checked (D13) |
| Pruning, tariffs, the desk, the pages, access control, a week with no operator, 200 million accounts | | Not checked |

### The records

Both groups had five members and ext4 disks that lose unsynced writes, and an office ran with three gates. Each seed had every kind of fault but `stolen-key`, which no check excuses, in two runs.

| Seed | Faults | Taps | Sites apart | Broken |
| --- | --- | --- | --- | --- |
| 8801 | 37, one at a time | 408,444, at 500 a second | 15 ms | None |
| 8801 | 148, overlapping | 482,092, at 600 a second | 15 ms | **30** |
| 8802 | 36, one at a time | 395,391, at 300 a second | No | **56, 67** |
| 8802 | 135, overlapping | 531,647, at 600 a second | 15 ms | None |
| 8803 | 37, one at a time | 380,174, at 300 a second | No | **67** |
| 8803 | 129, overlapping | 289,046, at 300 a second | No | **105, 113, 114** |

**Row 30.** `dead-and-restart` records the sequencer as down, which is so only of a group of three. This one had five, and confirmed 1,754 other taps in the 3 s for which one heard `busy`.
That tap was of a rider who fills her window of orders, so it probably waited for a gap, which was not traced. It was not charged. The checker is not yet mended.

**Rows 56 and 67.** Under `rebuild` the checker restored replicas from backups that were older than a replacement, and ran only `members restored`. The runbook also says to excuse what is gone, and to replace it again.
The replicas waited, and named the member. Those steps were then typed into both clusters by hand, and both were healthy within seconds, and went through their remaining faults. So seed 8803 met row 56 only with that help. The checker has yet to learn those steps.

**Rows 105, 113 and 114.** A gate was killed within 10 ms of its barrier's reading `open`. The same code opened it once more 15 s later, and the books have the two as one passage.
By its timing that is the limit of a barrier that only reads ([560](560-when-has-a-barrier-had-an-opening.md)). No run here has a barrier that answers.

### The rest

**Upgrades.** Each release's own bench played 114,000 rows on 100,000 accounts, and its operator was killed with 133 to 389 confirmations unposted. The new `kestrel up` posted them all, and every balance was right to the cent.
A rider then paid and exited, and the chain replayed. Seed 8806 upgraded `27ebbd79` node by node under 1,000 taps a second.

**Riders who queue all their money.** 50,000 exited or forced a burn of everything, and tapped ten times each, through a cut of 168 blocks and seven reorgs of 40. Every tap had a verdict, every guaranteed one was paid, and the float covered 344,148.

**The 94 scripts of earlier reviews.** 66 pass as written. With their triggers left out 71 do: 22 of the same fail, and one that wants the old fare refused, which is now taken for a week ([562](562-how-does-a-fare-change.md)).

| Of the other 28 | |
| --- | --- |
| 18 pass once their scene is set in today's terms | A collect names its protocol, a forced request has its own kind, base money its own orders, a refund names its sale, and the standing needs her proof. One now asks for a guaranteed fare, one for a single refund, and one runs beside `27ebbd79` |
| 4 show a stated limit | Lost disks give a second passage, declared or not (two). One dead member and a crash stop a group of three. A repeat needs a follower |
| 6 test what was withdrawn | The farewell ([570](570-joining-on-a-fresh-entry.md); row 102 holds instead). Forcing a tap, by the office or a shop (two; rows 90 and 207). A bill in base money ([630](630-an-order-names-its-layer.md); row 221), and a new wallet on old base nodes ([572](572-which-releases-run-together.md)). One forges the standing in its old form (`TestAWrongClockAtTheOfficeKeepsNoStandingOut` holds instead) |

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
| A refused collect was charged | Seed 8706 | The judge's error. Its rival went with the disks, and its own second copy then ran, as P7 allows. Row 23 now grants that if most disks went before the tap's deadline, which is 1% of its checks, and has no self-test |
| Nodes did not come back in time, and two repeats of guaranteed fares named the positions from before a fallback | Seeds 8705 and 7907, whose recorders lacked a processor for 143 and 117 s | Starvation. For a minute the sequencer could not read the headers of one survey in its 5 s, so it was cut off with no cut on record. Both payees were paid. No judge was changed |

**What changed in the judges.** The second reading of [791](../incidents/791-a-second-reading-of-two-excuses.md)'s changes found them as strict as the promises. It closed these gaps:

- An upgrade's pause was not measured. It must now be at most 10 s.
- A sequencer that cannot know the state was allowed no single balance, but could have given a list of them.
- A refund of a sale that was never charged would have passed. It now fails, and only such a refund need not end well.
- `split` was not in CI, and finds a commit with no majority only by luck. `leader-split` leaves the leader one replica at another site that has a gateway. It caught that planted fault on two seeds of two, and adds about 12 s to a test.
  A first form, which took the next site whether or not it had a gateway, caught nothing.

Both changes that followed a failure had a second reader.

These gaps stay. A confirmation that moves within 40 blocks of any fallback is excused, and refusals and balances near it are not judged. Nothing here uses a tariff, a browser or a production chain.
