# N96: a payment that `watch` took back with `void_above` was charged beside its repeat

## How it showed

An internal review of the clients suspected it, and a test with a scripted follower bore it out. `watch` showed a payment as posted, and then "reverted: everything above block 8". Its repeat got a new nonce, and both were charged.

## Cause

A feed has two ways to take something back, and the fix of B14 marked a payment as retracted for only one, the `reverted` line.

## Fix

The outbox keeps the block in which each payment was last shown as posted, as `posted_at`. A `void_above` below it retracts the payment, until it is shown again.

An internal review of that fix showed a payment in the message for block 10, with an older `batch_height` or as only observed, and voided it unnoticed.
For a feed's line that is not final, the outbox now keeps the greatest of the message's height, `batch_height` and `queue_height`.

## Cost

B14's, for `void_above` too. The outbox is written when one of its payments is first shown as posted, and as final.
A `void_above` between a payment's batch and the message that showed it retracts it too, until it is next shown as posted or final.

## Tests

`TestAPaymentThatAFeedVoidedIsNotChargedBesideItsRepeat` and `TestAFeedVoidsAPaymentByAnyBlockThatItNamed` in `test`.
