# J2: the queue pays a try whose decline a rebase undid

## How it showed

The simulation found it, and an internal review showed it on real processes.

## Cause

A rebase puts a top-up ahead of a decline that is not final. The try would then succeed, so no batch can record its failure.

## What is left

The sequencer now says `outcome_unknown` of such a try, and not `declined` again. The first decline can still be overturned. To end that, a decline would have to wait for finality, or a batch be able to void a funded try.

## Tests

`TestADeclineOutlivesARebaseThatPutsATopUpFirst`, and the marked `TestTheQueueDoesNotPayATryWhoseDeclineARebaseUndid`.
