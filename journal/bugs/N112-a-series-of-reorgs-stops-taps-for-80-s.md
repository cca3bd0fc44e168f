# N112: after a series of reorgs, taps wait for up to 80 s

Fixed for riders whom no reorg could affect. For money that one could take back, the wait is the price of a right answer ([152](../decisions/152-the-hold-after-a-series-of-reorgs.md)).

## How it showed

The promise check made a dense series of reorgs, with blocks of 2 s, D = 192 and no node at fault. In two runs gates got `unavailable` for 56.1 and 56.8 s after the last reorg.
Promise 56 allows 30 s. Its usual blocks of 100 ms hide the wait.

## Cause

Each reorg drops the batches that were posted again after the last, and adds blocks, until they are stale and the sequencer rebases. For up to 40 blocks a further reorg could still mine a batch that it
has abandoned, and so change what a new tap rests on. It holds taps for that long, for P7's sake ([054](../decisions/054-confirming-after-an-outage.md)).
An outage of about D − 112 blocks does the same. With the default D of 900 the series must be far longer.

## Fix

We first cut both holds to 14 blocks. The test below then passed, but in 27 of the 180 histories of `TestNoTapAfterAnOutageIsDroppedByAReorg` a single reorg undid a confirmed tap.
That is the worse bug, so it was not kept.

The leader now confirms, during the hold, the taps of accounts that are the same in every order that a reorg could bring about ([411](../decisions/411-who-must-wait-in-a-hold.md)).
Some must still wait: if Carol has the money in only one order, then to confirm her tap and to decline it can each turn out wrong for 40 blocks.

## A second look

On real processes, with D = 192, a cut of 85 blocks and one reorg, taps waited 31 blocks after the cut had healed. That was before the fix above.

The wait after a reorg of an appointment had another cause, and is fixed. The reorg mined batches under the old key in place of their twins, and the rebase held taps as if the two could differ.
The leader now compares their operations, and holds nothing if they are the same. `TestANewKeyLosesNoConfirmationThroughAReorgAndACrash` now demands that every fare is answered in that case. We did not rerun it on real processes.

## Cost

Decision 411 has it.

## Tests

`TestAfterASeriesOfReorgsTapsWaitJustAsLongAsOneCouldBeDropped`, in `internal/sequencer`.
`TestTapsAreConfirmedWithin30SecondsOfASeriesOfReorgs` asks for the promised 30 s, and `TestNoTapThatPassesAHoldIsDroppedByAReorg` that this is safe.
`TestMoneyThatAReorgCouldTakeBackIsSpentWithin30Seconds` is marked.

## On version 5

On version 5, a guaranteed tap never waits, and any other only if its money or order may differ in another order of events (`TestAfterAnOutageOnlyThoseWaitWhoseVerdictAnOrderOfEventsChanges`, decision 514).

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)).
