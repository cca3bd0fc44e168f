# N278: a payment takes the nonce of a forced one that `status` shows back in the queue

This is open.

## How it showed

An internal review of the fix for N270 had a reorg drop a forced payment. `status` said `not_found`, and `observed` once somebody had sent the bytes again.
The next forced payment, to any payee, took its nonce, ended with status 0, and failed in the queue. Nobody was charged twice.

## Cause

`status` marks the request as declined, and later good news of a declined request is ignored. N270's stop covers only one that was retracted.

## Fix

None has been tried. The wallet could look for declined forced requests too before it gives their nonce away.

## Tests

`TestAPaymentDoesNotTakeTheNonceOfOneThatStatusShowsBackInTheQueue`, in `test`, is expected to fail.
