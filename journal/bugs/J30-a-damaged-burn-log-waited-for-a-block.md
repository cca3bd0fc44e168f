# J30: a damaged burn log waited for a block

## How it showed

[Decision 191](../decisions/191-the-parts-of-a-base-node.md) admitted it. In a test of the store with a peer that never finishes a block, no burn was asked for in 30 s. It was not run as processes.

## Cause

One loop fetched both, and did not cut a call short.

## Fix

Damage wakes the fetcher of burns by itself. The call for the block goes on, so a slow link still brings it, and the loop starts no other until the burns are in.

## What is left

A sector that gives `EIO` for good still needs an administrator, since a network volume gives that and comes back ([N700](N700-a-passing-error-reset-a-store.md)). Other nodes serve its claims meanwhile.

## Tests

`TestADamagedBurnLogDoesNotWaitForABlock`.
