# N1243: a restored payout renewed a row a second time

## How it showed

An internal review of W3's fix backed a wallet up after a declined row, and let the account forget that row's order. A rerun paid it with a new order. After a restore, another rerun paid it with a third.

## Cause

The new order is drawn at random, and only the record ties it to the row.

## Fix

A forgotten row is not renewed if the payer has since paid its payee its amount with an order that the record lacks. It ends as `outcome_unknown`, and names that payment.

## What it costs

If that payment was for something else, the row must be paid by hand. Deriving the new order from the first, as refunds do, would give an exact answer, and has not been built. Deposit rows are not covered: see N1245.

## Tests

`TestAPayoutDoesNotRenewAForgottenRowThatAnUnknownOrderMayHavePaid`.
