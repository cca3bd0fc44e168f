# N262: `history` or `status` undid the guard of a payment that a feed then voided

## How it showed

An internal review of the clients suspected it, and a test of the outbox bore it out. A feed showed a payment in its message for block 10, with a batch in block 9. After a line of `history` or `status`
for the same payment, a `void_above` of 9 no longer retracted it, so its repeat would have got a new nonce.

## Cause

Each line that showed a payment as posted set `posted_at` to its batch's block, and only a feed's line raised it again ([N96](N96-a-voided-payment-was-charged-beside-its-repeat.md)).

## Fix

`posted_at` never falls until the payment is shown as final.

## Cost

N96's, and no more.

## Tests

`TestAHistoryDoesNotHideAPaymentFromAFeedsVoid` in `internal/wallet`.
