# N1206: a node that had pruned could panic at its start

## How it showed

In an internal review of R8's fix, a node did not answer after a clean restart. With three or four runs on one core, 8 of 13 did not, and the three logs that were read ended in a panic.

## Cause

The archives' scrub asked for a pruned block's header before the snapshot was read. `Fork.Header` then indexed recent blocks that it did not have.

## Fix

Every read of a `Fork` says `unavailable` above its blocks.

## Tests

`TestTheScrubMayBeginBeforeTheSnapshotIsRead`.
