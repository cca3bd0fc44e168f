# B5: a burn that was refused as `below_fee` could still empty the account

## How it showed

The review of c93af6f found it.

A rider with 0.50 asked to burn everything to another key, and was told `below_fee`. She was then paid 15.00. A paused gateway
delivered its copy of the same attempt, and 15.50 left her account. Section 12 of the protocol says that a refused attempt had no effect.

## Cause

The sequencer remembered four refusals, and took it that no other could change. But the amount of a burn of everything is the balance, so
`below_fee` changes with the next payment to its sender. Two more can change: a rebase that drops a request frees its nonce, and a late
copy of a rival that was told `nonce_used` or `spent` was then charged.

## Fix

The list is turned round. Every refusal is remembered, except those that follow from the bytes alone, `already_used`, and a used nonce
of a request that was itself confirmed and then dropped, which a reorg may yet bring back.

## Cost

Replicas compute something else from the same log, so the sequencer's format is now 4. A directory of format 3 is refused, and the runbook's
"Upgrade" says how to go on. Resends of final payments now take places among the declined taps.

## Tests

`TestALateCopyOfABurnRefusedAsBelowFeeIsRefusedToo` and `TestALateCopyOfATapRefusedForItsNonceIsRefusedAfterARebase`, in `internal/sequencer`.
