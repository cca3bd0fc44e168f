# N890: an operator could not return after longer than base nodes keep

## How it showed

While [the years drill](../decisions/260-ageing-a-cluster.md) was being written, we listed every reader of what a base node prunes. A test then killed the operator, made a deposit, and mined until its block was pruned.
The operator's processes came back, and never confirmed a tap. Exits still worked.

## Cause

A sequencer catches up by reading the queue from where it stopped, unless so many entries have gone by that a checkpoint is quicker. A node read a pruned *block* back from its archives,
but said `pruned` of that block's *entries*. [196](../decisions/196-moving-old-blocks-away.md) had assumed that nobody wants an entry once it is final.

## Fix

The queue is read back from the archives too, so `pruned` means for entries what it means for blocks: that no copy is left.

Sending the sequencer to a checkpoint would have mended only that reader, and was not built. So an operator that was away so long needs an archive, if it is to go on from its own disks.

## Cost

A page of the queue holds one block that had to be read back.

## Tests

`TestAnOperatorAndAWatcherComeBackAfterLongerThanBaseNodesKeep`, in `test`.
