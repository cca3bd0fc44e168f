# C9: After a reorg, strangers could keep the sequencer's batches out

## How it showed

The review of c93af6f found it. 800 addresses showed the head of a dropped batch, and filled the room that is kept for the sequencer's uploads. Copies of later batches could also fill the mempool's lane.

## Cause

A batch's signed head is public once a reorg has dropped it, and still passed for proof of the sender. A full lane refused the newcomer, even if that was the only batch that a block could take.

## Fix

The room now takes a second signature of the sequencer's, over the batch's ID, which goes in a header and is never posted. The lane keeps its batches in the order of their numbers,
and gives up its last ones for an earlier one, be it full by count or by bytes.

## Cost

One more signature for each call that posts batches. A call with the head alone is served as anyone's is, so a sequencer that is older than its base nodes loses its own room.
The same commands can make other blocks, which is covered by the version that [A1](A1-restarted-node-made-other-blocks.md) raised.

## Tests

`TestDescendantsDoNotKeepTheNextBatchOutOfTheMempool` and `TestABatchTakesTheRoomOfItsDescendants` in `internal/rules/chain`, and `TestADroppedBatchsHeadCannotKeepOutTheSequencer` in `test`.
In `TestACrowdOfUploadsCannotKeepOutTheSequencer` the sequencer now gives its proof, and a stranger also tries a true head.
