# 620: What do the checkers excuse on version 5?

**This still holds.**

The simulation, `promisecheck` and the Python checker drove the earlier sequencer, and excused what it could not help: doubt, stale batches, refusals that a rebase undid, and levels.
Somebody who wrote neither version 5 nor its sequencer moved them over, from docs/protocol.md.

## What is left

| Excuse | In | Its bound |
| --- | --- | --- |
| Most of the sequencer's disks went back | all three | `promisecheck` grants it only to a verdict that no fixed block held, by that block's batch clock. The other two grant it to every earlier verdict |
| A fallback moved a confirmation, or dropped one with no guarantee | all three | Some fork must have had one. In `promisecheck` a late batch is no longer a cause |
| `nonce_used` rested on another try, which was dropped | the simulation, `promisecheck` | That try must have been sent, and have paid nobody |
| A checkpoint after a thief's batch hides which try used an order | the simulation | [503](503-how-is-version-5-searched.md) |
| A plain nonce that is dropped can be shown afresh, and the queue can pay a tap's own bytes | the simulation | Only on a chain below version 5, which one run in three begins on |

Two checks ask less than they did, since the promise does. A ticket whose confirmation went with the disks may open one more gate. And a sequencer that is cut off may refuse, and confirm what it guarantees.

The first observer of version 5 lacked several checks that the earlier sequencer had had: positions, an admit that comes after its payment ran, when it must be unsure, and a deposed leader's denial. All now apply.
New are: a sealed batch is never replaced, the cap for a payer, the float's reserve, the reason of a refusal, and a verdict for each waiting tap once the faults end. `promisecheck` has rows 137 to 144.

## What they found

| Finding | By | |
| --- | --- | --- |
| After a change of key, a reorg mined an abandoned batch. Its draws and voids were sealed again, and moved later confirmations | the simulation, seed 11123 | Fixed |
| A tap that the sequencer shed as late passed for one that waits for a gap, so an honest rider's gate stayed shut | `promisecheck`, on starved cores | Fixed: the answer now says that it was shed |
| For 64 blocks after the upgrade, the copy of an admit that the earlier sequencer had declined heard `already_used` | `promisecheck -released` | Fixed |
| One rider's wait for a gap counted as an overload at her gate | reading, after a run | Open. It can slow other riders at that gate, and gives no wrong answer |

The other failures were the checkers' own, or limits of a chain below version 5, which section 14.4 of the protocol states.

## Planted bugs

`guarantee-is-not-posted` showed only if a guaranteed payment then failed, and so was never seen. The observer now reads the mode of each guaranteed operation, and catches it in the first seeds.
In the same way 100 seeds missed `float-is-promised-twice` while only an unpaid payee could show it, and catch it now that the reserve is checked. All eleven bugs that are planted in the sequencer for the simulation are caught.
Of the 91 edits for the gate, the office and the archives, 33 no longer applied. Two were of mechanisms that have gone. The rest were made again, and the one for the offline drill has not been run since.

## The Python checker

Its sections 5 to 7 and 10 were read against docs/protocol.md, rule by rule, and no difference was found in what version 5 adds. It has no `below_fee`, `bad_key` or overflow of an amount, which no workload can send.
Its hundred self-tests had run only on records of version 4. They now run on version 5.

## One model of the rules?

There are still three in Go. `lab/oracle` takes time in proportion to the whole history, the bench's audit must hold tens of millions of accounts, and `promisecheck`'s is the only one in Go that was written from the document alone.
The first and the last could be one, if the oracle kept a ledger for each fork. That was not tried.

## Runs

| | Result |
| --- | --- |
| The simulation, seeds 10000 to 12339 | Two failed: 11123, and 10821, where the observer took a repeat for a new confirmation. 20,000 seeds take about 14 hours of one core, and were not run |
| `promisecheck -faults all`, five members, 400 a second | Seed 6201 found the tap that was shed. After that fix, 6204 to 6206 held. Most had starved cores, and each drew only some of the faults |
| Only the sequencer's larger faults, seed 6203 | Two new stories were at fault: a tap with too little patience, and an expiry that was judged during a recovery |
| `-released`, seeds 6202 and 6207 | No confirmation was lost to the upgrade. In 6207, 11 balances of the float were 1.00 above the final order's, during reorgs that followed a fallback |

The record of 6207 was not kept, so its cause is inferred: the sequencer followed a fork on which a payer paid, and a reorg then had the float pay. The judge took positions that stayed for proof that the order had.
For a while the judge then left out such answers (cf66ce1e). That made a check ask less after it had failed, on a guess, so it was put back. [701](../incidents/701-a-balance-was-true-of-a-fork-that-lost.md) then held such answers to each fork's order, and they were right.
