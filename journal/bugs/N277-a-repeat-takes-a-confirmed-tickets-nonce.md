# N277: a repeat does not stop if a ticket has taken its nonce

This is open. It is what is left of N275.

## How it showed

An internal review of the fix for N275 had a payment declined, and a ticket to somebody else confirmed at a gate with its nonce. `status` said so.
`force pay` and `--sign-only` to the first payee then ended with status 0, and their requests failed with `nonce_used`. Nobody was charged twice.

## Cause

The stop needs the wallet to have noted a position or a block for the rival, and it notes neither for a ticket.

## Fix

None has been tried. The stop could be made for any rival that is not written off.

## Tests

`TestARepeatStopsOnceIfAConfirmedTicketHasItsNonce`, in `test`, is expected to fail.
