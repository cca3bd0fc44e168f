# 600: How does the old sequencer go?

**This still holds.**

Decision 515 let the earlier sequencer lead until an upgrade was fixed. So the program had two processes, two machines and two gateways' worth of answers, and 14 known bugs stayed open on every chain that had not upgraded.

| Option | |
| --- | --- |
| The released program leads until the upgrade is fixed, and is replaced then | It does not know U. An administrator would have 24 blocks to replace every replica, or it would run past U under the old widths |
| Stop the group, and convert offline | The pause is a restart, which loads every account, and each replica must stop at the same entry |
| Keep the old process below U | Nothing is deleted |
| **The new sequencer serves below U what it safely can** | Chosen. It had to do so for 24 blocks anyway |

An ordinary payment is valid in every version, so it confirms. It cannot refuse, and the manual has the appointment signed first and sent at once. `status --check` fails meanwhile.

## What made it work

- **A new replica follows an old leader,** which is only a replay that has not ended. So standbys are warm, and the pause is an election and the conversion.
- **A new leader hands the lead back** while any member answers with an earlier release. Without that, one election in the middle of the roll would halt most of the group at the entry that converts.
- **An old gateway reads the four verdicts rightly,** since each is also a code or a position. So gateways go last, and the new one needs nothing for an old leader.

## A bug that the longer stay below U showed

The machine learns U only when its clock gets there, 64 blocks late. Until then it took every fallback to move the batch clock, as it does below U. So with a stale batch, and a fallback after U, it expired a tap that the chain then paid,
and could confirm against money that was spent. The window was there before, and 24 blocks wide. No header says on which side of U it is.
Now a machine that does not know U judges nothing once a fallback has gone ahead of a batch, and computes its state again when it learns U (`TestStaleBatchesWaitForTheUpgradeAndRunAsTheChainRunsThem`).

## How small the frozen machine can be

Whether an old entry charged a tap depended on the traces, doubts and declines that the machine remembered. So all of those stay. What went is every question, every encoder of entries and the leader's planning.
Its snapshots are still written, or a standby's log would grow for as long as the roll takes. Eight histories that the three releases ran hold it to their results and snapshots, byte for byte.

| Lines of Go, without tests | `27ebbd79` | With both sequencers | Now |
| --- | --- | --- | --- |
| The sequencer, without `legacy` | 11,658 | 18,959 | 7,322 |
| `legacy`, of which 1,019 are generated | | | 6,469 |
| The gateway | 2,533 | 2,538 | 2,113 |

The change deleted about 16,900 lines and added 2,500, tests and documents included.

## The pause

The released program ran three replicas and two gateways, with a million accounts and 8,000 taps a second, so a million payments were not final. The manual's steps then paused confirmations once, for 2.8 s, and the longest tap took 4.0 s.
All 2,429,169 taps were confirmed, and became final. The machine was badly overloaded by other work. The conversion took 14 ms, and the rest was an election and executing those payments twice. It now executes them once.
A second run, after that, sent 25,000 a second, with some 2.8 million not final. The pause was 3.9 s, and all 7,790,854 taps became final. The machine could not keep up with that rate: taps waited up to 9 s before the roll, and up to 31 s in it.
With three riders the longest tap took 0.2 to 0.3 s, in three runs. The pause grows with what is not final, and at the peak rate it would probably exceed 10 s. That has not been measured.

## Tests

The old packages' tests of mechanisms went with them. Those of the code that the new process shares were moved: the coalescer, the feed, bills, conditions, silence, shedding, limits, false checkpoints and halts.
Each bug's entry names its counterpart. `following_test.go` has those about the base chain. The rest of the old promises are what `TestEveryVerdictIsTrueInRandomHistories` checks.
