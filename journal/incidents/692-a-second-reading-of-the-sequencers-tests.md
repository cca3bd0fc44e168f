# 692: A second reading of the sequencer's tests restored eight, and found one promise with none

An internal review that had written none of the changes read what has happened to the tests of the sequencer, the gateway and the upgrade, and to the checkers, since `ff71595b`.
It found no wrong answer. It ran only the tests that it restored, so every other verdict is from reading.

## What was restored

Each had lost its test in process with [600](../decisions/600-how-does-the-old-sequencer-go.md). They are in `faults_test.go` and `comeback_test.go`. The product passes all eight.

| Promise | Test | The planted fault that it catches |
| --- | --- | --- |
| A replica that cannot read a batch answers nothing | `TestAFailedReadStopsTheMachineBeforeItAnswersWrongly` | It does not stop, and then opens a second gate |
| A standby that gets a key late ends as its leader does | `TestAnEntryThatLacksItsKeyChangesNothingUntilItIsAppliedAgain` | A step changes something before it asks for the key |
| A crash after any command of a rejoin loses no verdict. The model draws only a few such crashes | `TestARejoinLosesNoVerdictThroughACrashAfterAnyCommand` | The open batch is left out |
| A fare outlives a thief whose batches become final | `TestAFareOutlivesAThiefWhoKeepsItsBatchOut` | No fence |
| A group that thaws opens no second gate (N1291) | `TestAGroupThatThawsOpensNoSecondGateForItsStandInsFare` | It does not take the checkpoint |
| A survivor that missed a reorg loses no payment (N180), in five cases | `TestPaymentsOutliveASurvivorThatMissedAReorg` | Tips are compared by fork first |
| A queue that was replaced halts the leader (N121). One of three cases had been kept | `TestNoTapIsConfirmedOnAQueueThatWasLost` | The queue is not compared |
| An old checkpoint does not keep the sequencer away (D8) | `TestAnOldCheckpointDoesNotKeepTheSequencerFromComingBack` | It asks again at once |

The seventh first passed with its fault planted, because its chain had also lost a batch. It now loses only entries.

## What asks less

| Where | What |
| --- | --- |
| `test/upgrade_test.go` | **[The manual](../../CHANGELOG.md#from-27ebbd79) still says that a base node can go back to `27ebbd79`, and nothing tests that.** Nor does an old base node take a new leader's snapshot. [660](../decisions/660-what-does-the-bridge-keep-of-an-account.md) has since changed how that snapshot is written |
| The sequencer | No test in process was found for a leader that posts before it has heard a header (N870), for the gauge of the backlog's age, or for a second rewind in the middle of a rejoin. The last was planted, and the third test above misses it |
| The model's `wasCalm` | It excuses an unguaranteed drop after an outage of one block, or two reorgs, where P7 needs D − 112 blocks. It checks neither positions nor reasons. The simulation and `promisecheck` check both |
| `56388c51` | A collect can make a full window forget an order. That is less than "no live order is forgotten". Section 14.1 says so, and a test has the bound. The model lost an excuse |
| `88d9caac` | Its browser test is as strict. It adds no test of `up` with the cold key elsewhere |

## What is as strict, or went with its mechanism

| The deleted tests of | Now |
| --- | --- |
| Admits, attempts and passages | The model's P11, `TestLostDisksCostOnePassage…`, `TestAReplicaThatLacksAnOldKey…`, the simulation's `admits.go` |
| Late copies, floods and forgotten refusals | A refusal is a void, and nothing remembers it: `refusals_test.go`, `limits_test.go` and the model |
| Outages, fallbacks and series of reorgs | `cases_test.go`, `following_test.go`, `TestAHoldAgainstEveryOrderOfEvents` |
| Lost disks and lost batches | The model, which holds every verdict after a declared restore. The one more passage is P11's exception |
| Gaps, the backlog's limit, burns, twins and snapshots | `cases_test.go`, `limits_test.go`, `storage_test.go`, the world's twin. N1245 is in `test/` |
| The gateway's look-ups | `TestAClosedOrderIsConfirmedOnlyIfTheseBytesPaidItsPayee`, `TestAGatewayRevisesNoVerdict` |
| Doubt, rebases, traces, levels, the gateway's witness, and `3c3e18d1` | Withdrawn |
| An old wallet's `pay` | The manual says that it cannot pay a gateway. Its tickets, claim and exit are tested |
| The gate of `a67a205` | Its admits are promised. `TestAGatewayGivesEachTryOfAnOrderItsOwnAnswer` runs it, though on a chain that was never upgraded |

## The checkers' excuses

[620](../decisions/620-what-do-the-checkers-excuse-on-version-5.md) lists them. The manual states these: verdicts that go with the disks, and one more passage for each; guarantees and refusals while cut off;
`nonce_used` after a dropped try; a plain ticket below version 5; a batch that is sealed again; and the office's set-off. The excuses for stale batches and rebases have gone, which is stricter. These go beyond the manual:

| In | Excuse |
| --- | --- |
| The bench's audit, `undoneBetween` | A second passage, once a fallback has landed and the payment could fail. It is left over: P11 allows none, and the Python checker has dropped it |
| The simulation and the Python checker | A loss of disks excuses every earlier verdict, even one that a fixed block holds |
| The simulation | Verdicts that are given after a loss, while a lost batch can be mined. And which try used an order, after a thief's batch and a checkpoint |
| The simulation's `isCopy` | It does not ask whether the sequencer should have been unsure of a tap that was sent twice, even if the first got no verdict |
| `promisecheck`, from `cf66ce1e` | Answers about balances are not judged while a reorg could change what a fallback overtakes. It was added after seed 6207 failed, whose record is gone, so nobody has shown that those answers were right |

## What was not read

About 25 of the deleted tests were read, and the rest were matched by name and by what the new tests assert. So this is no proof that each has a counterpart.
Of the checkers, the judges' changes were read, but not those to their loads, faults, models and self-tests, nor the simulation's `orders.go`, `replica.go` and `float.go`.

## Since then

`cf66ce1e` is undone. `TestAClusterOfTheLastReleaseUpgradesUnderLoad` again has a base node go back, and an old one take a new leader's snapshot.
[701](701-a-balance-was-true-of-a-fork-that-lost.md) has the three missing tests, and what became of each excuse.
