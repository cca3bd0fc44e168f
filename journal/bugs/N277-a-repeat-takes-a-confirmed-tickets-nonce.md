# N277: a repeat does not stop if a ticket has taken its nonce

## How it showed

An internal review of the fix for N275 had a payment declined, and a ticket to somebody else confirmed at a gate with its nonce. `status` said so.
`force pay` and `--sign-only` to the first payee then ended with status 0, and their requests failed with `nonce_used`. Nobody was charged twice.

## Cause

The stop needed the wallet to have noted a position or a block for the rival, and it noted neither for a ticket.

## Fix

By the rule of [N276](N276-a-third-command-takes-the-nonce-in-silence.md), any unexpired request that is not written off is a rival, whether or not the wallet has heard that it was taken.

## Cost

See [N276](N276-a-third-command-takes-the-nonce-in-silence.md).

## Tests

`TestARepeatStopsOnceIfAConfirmedTicketHasItsNonce` and `TestAPaymentAtTheOperatorDoesNotVoidARivalInSilence` in `test`.
