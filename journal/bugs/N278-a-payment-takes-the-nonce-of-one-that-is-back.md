# N278: a payment takes the nonce of a forced one that `status` shows back in the queue

## How it showed

An internal review of the fix for N270 had a reorg drop a forced payment. `status` said `not_found`, and `observed` once somebody had sent the bytes again.
The next forced payment, to any payee, took its nonce, ended with status 0, and failed in the queue. Nobody was charged twice.

## Cause

`status` marks the request as declined, and later good news of a declined request is ignored. N270's stop covered only one that was retracted.

## Fix

Before it gives away the nonce of a request that was written off, the wallet looks for that in the queue. If it is there, it is a rival by the rule of [N276](N276-a-third-command-takes-the-nonce-in-silence.md):
a payment to another payee gets a new nonce, and a repeat stops to say that the first is back.

## Cost

See [N276](N276-a-third-command-takes-the-nonce-in-silence.md).

## Tests

`TestAPaymentDoesNotTakeTheNonceOfOneThatStatusShowsBackInTheQueue` in `test`.
