# N181: a reorg ends the wait for a forced payment that failed, and it can then be charged beside its repeat

This is open.

## How it showed

An internal review of the fix for [N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) repeated a forced payment that had run and failed. While `kestrel pay` waited for a base node's word, a reorg dropped the batch of that run.
The repeat was confirmed at once, the payee presented the public bytes of the first, and both became final. With no other fault that happened in two runs of four.

## Cause

Until the batch is posted again the inbox's clock is below the entry, so `lookFor` takes the request for one that has yet to run, and the repeat gets a nonce of its own. The wait looks once a block, and forgets that it has seen the run.
By reading, `#judgeForced` in the pages does the same if she pays at that moment.

## Fix

None has been tried.

## Tests

`TestAReorgDoesNotEndTheWaitForAForcedPaymentThatFailed` on real processes.
