# B1, in the pages: one failed run was shown as a payment's fate

## How it showed

The review of c93af6f found it.

It was looked for in the pages after it had been found on the command line. With no follower to show the run that took effect:

- The wallet said "Failed" of a forced payment that had failed and that its payee had since collected, and "Reverted" of one that was collected while a reorg took it from the queue.
- It said "Declined" when the base chain refused to force a payment that a gateway had called unsent, and had run.
- The explorer said "failed" of a forced payment that a gate had taken first.

## Cause

The same bytes can run at a gate and through the queue. The wallet knew that, but trusted a nonce window that is 40 blocks old. The explorer did not know it.

## Fix

A failed run is called failed only while a base node shows its nonce as fresh and the operator does not confirm the request. If the operator confirms it, the wallet says
that, as the operator's word, and keeps the nonce for a repeat. `nonce_used` from the base chain is "unknown" until a base node shows which request used it. "Failed" now says how
old its proof is, and that the request could still be charged.

## Cost

One more call to a gateway, each block, for a request that has failed or is reverted. The explorer says "unknown" of a payment that really failed, once another has used its nonce.

## Tests

The first four of `web/test/fate.test.ts`.
