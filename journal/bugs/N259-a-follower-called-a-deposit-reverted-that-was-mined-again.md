# N259: a follower called a deposit reverted that had been mined again

## How it showed

An internal review of the fix for [N176](N176-a-follower-denied-a-block-it-had-just-heard-of.md) had reorgs drop deposits, and sent them again. In 8 reads of 237 a follower still said `reverted`, though it had heard of their new block.

## Cause

Only the answer that a request is unknown waited for such blocks, and `reverted` says just as much that it is in none.

## Fix

It waits too.

## Cost

A question about a reverted request waits for the blocks that the follower has heard of.

## Tests

`TestAFollowerCallsNothingRevertedThatIsInABlockThatItHasHeardOf`, in `internal/follower`.
