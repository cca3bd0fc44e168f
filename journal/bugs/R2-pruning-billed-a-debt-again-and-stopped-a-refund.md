# R2: pruning billed a debt again, and stopped a refund

## How it showed

An internal review of the office found both on real processes, with followers that keep three days.

## Cause

Each search began at the ride. On `pruned`, a debt's took the last two days for all, and a refund's gave up. One follower's answer stood for all.

## Fix

Each fare stores how far it has been searched, and a debt is searched twice a day. Every question goes through `internal/fate`, and to each follower if the usual one cannot tell. Where none can, a base node's window still shows that an open order has paid nothing.
A debt whose order is closed, in blocks that nobody keeps, is `unsettled` and not billed. A refund that may have been paid in such blocks waits, and `status` says so.

A first attempt stopped a turn of refunds at the first empty purse, so the others were never searched. It also took a payment that had paid for something else as proof that the search was whole.

## Cost

Two calls for each debt, twice a day. Each receipt is now parsed whole.

## Tests

`pruned_test.go`.
