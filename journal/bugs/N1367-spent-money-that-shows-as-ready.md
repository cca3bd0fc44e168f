# N1367: "Ready to spend" is too high if a batch has only some of another device's payments

## How it showed

It was left by the fix of N1246 ([decision 380](../decisions/380-what-is-spendable-with-no-operator.md)). Another device pays 10.00 and 20.00 of her 100.00. The operator stops, and the chain has only the first. She is shown 90.00, and has 70.00.

## Cause

The operator's balance gives only the sum of the unposted payments. `unnamed`, in `client/spending.ts`, dropped all of that sum once a later batch had changed the account's nonces.

## Fix

The operator's last balance is now a ceiling, which the queue's entries and her later payments move. It does not matter which of the payments a batch has.
The ceiling goes once a batch has a clock that was not yet due when the operator spoke, since it posts in order. This also covers a payment to her that is posted while her own is not.

## Cost

A payment to her that the page never heard of, and that was posted within a block of the operator's end, shows as posted but not yet as ready to spend.

## Tests

The one that names it in `web/test/outage.test.ts`, on a real cluster, and the table in `spending.test.ts`.
