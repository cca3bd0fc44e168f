# N470: a second repeat of one amount passed at one press

## How it showed

An internal review of the fix for [N399](N399-somebody-else-can-put-back-a-lost-payment.md), in Chromium. Two fares of 2.75 were called dropped and then charged. She repeated each as 3.00.
The first repeat was stopped, and the second was charged at one press. Tests showed the same for transfers, and for `check_resent` and `check_unanswered`.

## Cause

When one request stops an order, the payee's others let that amount through (`lets`, `letsBy`), so that her second press passes. Nothing ended that once the order was signed.

## Fix

Signing an order clears those marks on the requests to its payee (`rearmAfter` in `missed.ts`). Only signing does, so each order still passes after a bounded number of presses.
Orders to others get no new stop, and nor does a withdrawal to herself.

Requests for the very amount of an order still spend their stops on it one after another, so two of them stop the first repeat twice, and the second not at all.
If the second let that amount through instead, then once she had given up at the first stop, its own repeat would pass with no stop of its own.

## Cost

One more press for each request that used to keep its stop unspent.

## Tests

Those in `web/test/putback.test.ts` that name N470, and the one in which she gives up at a stop.
