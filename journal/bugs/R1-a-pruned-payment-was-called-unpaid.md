# R1: a pruned payment was called unpaid

## How it showed

An internal review of `--keep` collected a final payment again, and was told `nonce_used`.

## Cause

The gateway took the first follower's lack of a receipt for proof. So it did for `spent`, and for a certain drop.

## Fix

All three go through `internal/fate`, which asks the next follower, and otherwise cannot tell. If every follower prunes, an unpaid request with a used plain nonce gets `outcome_unknown`. Base nodes are not asked (S7).

## Tests

`TestWhatAFollowerHasPrunedIsNotCalledUnpaid`.
