# N272: a ticket that its payee forced, and that failed, was charged beside its repeat from the same wallet

## How it showed

An internal review of the clients found it, with honest nodes. The payee sent a ticket with `send --force`, and it failed in the queue. The rider paid again with a new nonce, and the payee's copy was confirmed too.

## Cause

The wallet looked on the base chain only for what it had signed for it, and asked a follower only about what it had not signed at all.

## Fix

A failure that the follower lists is also taken up if it is of the wallet's own request, and the wallet has had no answer to that. It then comes under [N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md).

## Cost

Like [B8's guard](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md), it takes a follower that lists the failure.

## Tests

`TestATicketThatItsPayeeForcedIsNotChargedBesideItsRepeat` in `test`.
