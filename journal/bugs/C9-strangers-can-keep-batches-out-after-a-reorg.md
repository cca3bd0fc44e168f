# After a reorg, strangers can keep the sequencer's batches out

This bug is open.

## How it showed

800 addresses showed the head of a dropped batch, and filled the room that is kept for the sequencer's uploads. Copies of later batches can also fill the mempool's lane.

## Cause

A batch's signed head is public once a reorg has dropped it, and still passes for proof of the sender. A full lane refuses the newcomer, even if that is the only batch that a block could take.

## Fix

None has been tried. The sequencer should sign something fresh, and the lane should give up its highest batch for a lower one.

## Tests

These are expected to fail:

- `TestDescendantsDoNotKeepTheNextBatchOutOfTheMempool`, in `internal/rules/chain/after_reorg_test.go`
- `TestADroppedBatchsHeadCannotKeepOutTheSequencer`, in `test/attack_limits_test.go`
