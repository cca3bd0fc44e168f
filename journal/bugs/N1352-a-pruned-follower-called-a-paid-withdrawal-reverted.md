# N1352: a pruned follower called a paid withdrawal reverted

## How it showed

An internal review of pruning had a reorg mine a claim again, and a follower then prune the burn. `kestrel status` said `reverted` of money that had been paid out.
Likewise a payment whose copy had been forced was shown as failed with `nonce_used`, while the floor lay between its two runs.

## Cause

`GetStatus` showed whatever record was left, and set `pruned_height`. Each caller had to know which receipts that overrules, and the property test compared nothing once it was set.

## Fix

The follower shows no such leftover if the request can have run below its floor. The answer is then that of any pruned request, which callers take for "cannot tell".

## Tests

`TestAPrunedFollowerAnswersAsAWholeOneWouldOrSaysPruned` now compares these answers too. Without the fix it fails on its first history.
