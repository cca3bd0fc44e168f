# N321: a test waited for a replica whose peer had halted first

## How it showed

`TestReplicasSayThatFinalBlocksAreLostThoughTheyHeldNoBatch` failed once on a busy machine, during the work on [D3](D3-one-dead-member-and-one-restart-stop-a-group.md). No replica had been excused.

## Cause

Three replicas start together, and each must halt. One finished its restart poll and halted within 30 ms, before another had its second answer. That one waited for it, and said so, as it should. It never read its log.

## Fix

The test vouches for a replica that waits in its poll for one that has halted. Each must still halt, with the same status and words.

## Cost

None.

## Tests

The fault was in the tests' `wantHaltsForLostBlocks`. We checked the change by restarting one replica after its peers had halted.
