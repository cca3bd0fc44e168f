# N275: `force pay` and `--sign-only` succeeded with a nonce that a confirmed payment had

## How it showed

An internal review of the command line's nonces found it, with honest nodes. A payment was declined, and one to somebody else was confirmed with its nonce.
A forced payment to the first payee then ended with status 0, and later failed in the queue with `nonce_used`. `--sign-only` printed a ticket that a gate refused.

## Cause

A repeat takes the declined request's nonce even then, since the confirmation may be false. The wallet counted on the operator to refuse it, and these commands ask no operator.

## Fix

If a request that is confirmed or in the queue has the nonce, such a command stops with `check_declined`, unsigned, and says to wait. Run again, it takes the nonce, so a false confirmation cannot keep a rider from forcing.
Each signature needs a stop of its own, for that very order.

## Cost

One more run of the command after a false confirmation. A script that runs it again at once still signs a request that will fail, and so can a command that runs beside the one that stopped ([N276](N276-a-third-command-takes-the-nonce-in-silence.md)).
The outbox has a new optional field, `contested`, in its unreleased version 2.

## Tests

`TestARepeatThatNobodyWillRefuseStopsOnceIfItsNonceIsTaken` and `TestAForcedRepeatStopsOnceIfAnotherInTheQueueHasItsNonce` in `test`.
