# N275: `force pay` and `--sign-only` succeeded with a nonce that a confirmed payment had

## How it showed

An internal review of the command line's nonces found it, with honest nodes. A payment was declined, and one to somebody else was confirmed with its nonce.
A forced payment to the first payee then ended with status 0, and later failed in the queue with `nonce_used`. `--sign-only` printed a ticket that a gate refused.

## Cause

A repeat takes the declined request's nonce even then, since the confirmation may be false. The wallet counted on the operator to refuse it, and these commands ask no operator.

## Fix

The first fix stopped such a command once, if a request that was confirmed or in the queue had the nonce. It missed tickets, and a second run took the nonce in silence.
The rule of [N276](N276-a-third-command-takes-the-nonce-in-silence.md) has replaced it: the command stops until it is given `--nonce`.

## Cost

See that entry.

## Tests

`TestARepeatThatNobodyWillRefuseStopsIfItsNonceIsTaken` and `TestAForcedRepeatStopsOnceIfAnotherInTheQueueHasItsNonce` in `test`.
