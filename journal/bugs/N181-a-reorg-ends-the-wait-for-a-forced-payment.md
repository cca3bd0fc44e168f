# N181: a reorg ends the wait for a forced payment that failed, and it can then be charged beside its repeat

## How it showed

An internal review of the fix for [N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) repeated a forced payment that had run and failed. While `kestrel pay` waited for a base node's word, a reorg dropped the batch of that run.
The repeat was confirmed at once, the payee presented the public bytes of the first, and both became final. With no other fault that happened in two runs of four.

## Cause

Until the batch was posted again the inbox's clock was below the entry, so the wallet took the request for one that had yet to run, and the repeat got a nonce of its own. The pages did the same.

## Fix

[N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) has the rule: a request counts as not yet run only if there has been no reorg since its block. The wallet need not have seen the run.

## Cost

A reorg cannot be told from one that dropped the run, so any reorg makes the next payment to that payee wait until the forced one has run and is executed.

## Tests

`TestAReorgDoesNotEndTheWaitForAForcedPaymentThatFailed` on real processes, and "a reorg that drops the run of a forced payment does not let its repeat be charged beside it" in `web/test/forced.test.ts`.
