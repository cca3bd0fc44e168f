# J2: the queue pays a try whose decline a rebase undid

## How it showed

The simulation found it, and an internal review showed it on real processes.

## Cause

A rebase puts a top-up ahead of a decline that is not final. The try would then succeed, so no batch can record its failure.

## What is left

The sequencer gives no verdict on such a try, and never says `declined` again: real processes show that, and the simulation no longer dates a repeated refusal by the first.

The first decline can still be overturned. Once a fallback has credited the top-up, the inbox takes no batch that runs the try ahead of it, and no batch can void a funded try.
Only a decline that waits for its batch to be fixed would last, and a rider with no money would then stand at the gate for 80 s. That was not built.

## Tests

`TestADeclineOutlivesARebaseThatPutsATopUpFirst`, and the marked `TestTheQueueDoesNotPayATryWhoseDeclineARebaseUndid`.
