# N84: A follower that answered from a checkpoint called a queued deposit reverted

## How it showed

An internal review of the core found it by reading, and a test of the follower's core bore it out. It was not shown on real processes. A deposit was queued before the follower's checkpoint,
and a reorg took the batch that credited it. The follower said `reverted` of a deposit that was still in the queue, where one with the whole history said `observed`.

## Cause

A deposit or an exit is mined only once, so any orphaned record of one was taken as its whole story. That is true only of the record of its mining.

## Fix

For any other orphaned record, such a follower says that its history is incomplete.

## Cost

It says `unavailable` of such a deposit or exit until a batch processes it again.

## Tests

`TestAProvisionalCoreDoesNotCallADepositRevertedThatIsStillQueued`, in `internal/follower`.
