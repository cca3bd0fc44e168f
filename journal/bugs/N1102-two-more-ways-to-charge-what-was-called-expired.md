# N1102: two more ways to charge what was called expired

## How it showed

An internal review of the fix of S1, on real processes. `kestrel send` of a transfer or deposit ended with `expired`, and one reorg mined it.
And at level 1 the sequencer said `expired` of a fare that a rebase had dropped, whose old batch a reorg then mined ([N520](N520-the-hold-after-a-rebase-forgot-expiry.md)).

## Cause

A base node judges by the tip. The sequencer looked at the queue, and not at abandoned batches.

## Fix

The command waits until the expiry is 40 deep, and looks again. The sequencer gives no verdict while the drop is provisional.

## Cost

Such a command waits up to 40 blocks, or ends with `outcome_unknown`.

## Tests

`TestNobodyIsToldOfARefusalThatMayNotLast` and `TestAFareThatARebaseDroppedIsNotCalledExpiredWhileItsBatchCanBeMined`.
