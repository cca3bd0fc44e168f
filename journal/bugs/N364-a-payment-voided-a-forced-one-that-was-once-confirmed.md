# N364: a payment voided a forced one that had once been confirmed

## How it showed

An internal review of the fixes for [N276](N276-a-third-command-takes-the-nonce-in-silence.md) to N278 and N360 had a payment declined, and one to somebody else confirmed with its nonce and then dropped.
The rider forced the dropped one. A plain `pay` to the first payee then took the nonce and was confirmed, and the forced one failed with `nonce_used`.

## Cause

The wallet took the old confirmation to mean that the operator would refuse the new payment.

## Fix

A rival that has been sent to the queue, and is not known to have succeeded there, is not counted on to bar anything. So the repeat stops, by the rule of N276.

## Cost

If the confirmation still stands, the repeat ends with `check_declined` where it ended with `nonce_used`.

## Tests

`TestAPaymentDoesNotVoidAForcedOneThatWasOnceConfirmed` in `test`.
