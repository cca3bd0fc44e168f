# N771: a refund could be paid twice

## How it showed

[An internal review](../incidents/138-a-day-as-a-vendor.md) refunded a sale, waited 40 blocks, emptied the follower's answer, and refunded it again. By reading, `kestrel refund` and an office could also both pay, while neither's refund was posted.

## Cause

Once a refund's order was closed, the wallet took the next unless a follower showed a payment. And an office pays with another order, often from another key, so only a follower kept the two apart.

## Fix

A sale has one order, and its refund has the sale's expiry, which an office waits out ([decision 218](../decisions/218-refunding-with-no-follower.md)). Otherwise the answer is a refund that a base node has executed, or `refund_unknown`.

## Tests

`TestNoRefundIsPaidTwiceThoughEveryFollowerHidesTheFirst` in `test`, `TestTheOfficeRefundsNothingWhileThePayeesRefundCanStillRun` in `internal/office`, the table in `internal/amends/sale_test.go`, and `web/test/refunds.test.ts`.

## What is still open

After the sale's expiry an office may have paid, so a sale that nobody has refunded gets `refund_unknown`, and must be refunded by hand.
Expected to fail: `TestASaleThatHasExpiredIsRefundedOnce` in `test`.
