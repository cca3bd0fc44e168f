# N360: a ticket that was confirmed and then dropped was charged beside its repeat

## How it showed

An internal review of the fix for [N260](N260-a-dropped-payment-was-charged-beside-its-repeat.md) suspected it, and a test with a scripted gateway bore it out.
The operator had a ticket from `pay --sign-only` as dropped. The rider paid again and got a new nonce, and the payee's copy of the ticket was then confirmed too.

## Cause

The wallet asked again only about requests whose confirmation it had itself received. A ticket's goes to the gate, and `status` did not note one either.

## Fix

It asks about the newest 32 tickets to that payee too, and retracts one that is dropped. `status` notes a ticket's confirmation, and from then on the operator's denial retracts it as well.

## Cost

A payment to a payee who was given a ticket in the last day takes one more call to a base node, and up to 32 more at once to the operator.

A ticket that the operator has lost, and that `status` never showed as confirmed, is not guarded until `status` is run. Everybody answers about it as about one that is still unspent, whose nonce must not be taken.

## Tests

`TestATicketThatWasConfirmedAndIsGoneIsNotChargedBesideItsRepeat` in `test`.
