# N1243: a restored payout renewed a row a second time

## How it showed

An internal review of W3's fix backed a wallet up after a declined row, and let the account forget that row's order. A rerun paid it with a new order. After a restore, another rerun paid it with a third.

## Cause

The new order is drawn at random, and only the record ties it to the row.

## Fix

The new order is derived from the first ([decision 376](../decisions/376-the-orders-of-a-payout-row.md)), for payments and deposits alike.
A first fix refused to renew a row if any unknown order had paid its payee its amount. That left deposits out, and stranded a row whenever such a payment was for something else.

## What it costs

A row waits until its order is 64 blocks old. A deposit that `8ffac259` renewed has a random order, which a record from before that cannot find.

## Tests

`TestAForgottenRowIsPaidOnceThoughItsRecordIsRestored`.
