# N1367: "Ready to spend" is too high if a batch has only some of another device's payments

## How it showed

It was left by the fix of N1246 ([decision 380](../decisions/380-what-is-spendable-with-no-operator.md)). Another device pays 10.00 and 20.00 of her 100.00. The operator stops, and the chain has only the first. She is shown 90.00, and has 70.00.

## Cause

The operator's balance gives only the sum of the unposted payments. `unnamed`, in `client/spending.ts`, drops all of that sum once a later batch has changed the account's nonces.

## Fix

Open, and none has been tried. The figure is right again once the operator is back.

## Tests

In `web/test/outage.test.ts`, "no payment of another device is spendable when a batch has only some of them" is marked. It calls the functions behind that figure on a real cluster, and no page.
