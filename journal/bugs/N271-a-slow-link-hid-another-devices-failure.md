# N271: on a slow link, another device's repeat of a failed forced payment was still charged beside it

## How it showed

An internal review of the fix for [B8](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md) found it, with honest nodes and a round trip of 800 ms. The follower listed the failure, the repeat got a new nonce, and the payee had both charged.

## Cause

The calls to the follower and to a base node shared one limit of 3 s, and a failure that no base node had answered for by then was passed over.

## Fix

Each call has its own limit, and the failures are asked about at once. Once a follower has named one, a base node's silence ends the command with `unavailable`, as it does in the pages.

## Cost

Only the newest 16 failures to that payee are checked, so that a follower cannot make the look endless. With every base node silent, a follower that names one stops payments to that payee.

## Tests

`TestAForcedPaymentThatFailedIsNotChargedBesideAnotherDevicesRepeat` in `test`.
