# Q1: tests that fail now and then

Partly fixed. The rest has no marked test, since nothing is known that makes it fail on sound cores.

## How it showed

`TestExitIsAnsweredBeforeAnEarlierFlood`, in `lab/bench`, failed in one full run of `8ffac259` beside other work. An internal review saw that in the run's log, and did not keep the message.

## What has been tried

The test was run 30 times under the race detector, on starved cores.

| | Passed | Failed |
| --- | --- | --- |
| Alone on one core | 12 | 0 |
| Six at once on two cores | 9 | 9 |

In the failures that were read, the cluster was not ready in time, or made no block for a minute. The test's own assertion never failed.
So starvation is the likely cause, and is not proved. The assertion does compare two times on the wall clock, with a margin of 50 blocks of 20 ms.

Ten more runs passed on six shared cores, at a load of about 350. So the first failure was never reproduced.

## Fix

**The exit and the flood.** The order of the two answers is a property of the bench's poster. It is now tested against a base node that never answers the flood, so no clock decides it. With exits in the flood's outbox the test fails at once.
The run on a real cluster stays, as `TestAFloodAndALaterExitAreAllApplied`, and like any such run it needs a cluster that starts.

**`TestAStolenSequencerKeyDoesNotGoUnnoticed` (J47)** failed again at a load of over 300, and this time its log was kept. A rebase adopts one batch in each round of the sequencer's log, and the thief posts one in each block of 200 ms.
Rebases took 2 s for 10 batches, and later 23 s for 27, so the sequencer never caught up. With blocks of 2 s a round would have to take 2 s.
The test is unchanged. CI now gives it cores that no other job uses, which is no help against work from outside CI.

## What is left

These still rest on the wall clock or the machine, and were not changed:

- `TestOneAddressThatForgesCannotStopTheWallets` (N731), whose promise is a time. It has such cores already.
- The offline drill's slow run (J48, incident 275), and the pages' tests of incident 214 (J49).
- The upgrade's one hang (J50, incident 210). `TestAConnectionThatExpectsBurstsHasRoomAndNoBBR` depends on the kernel's settings, and on no clock.
