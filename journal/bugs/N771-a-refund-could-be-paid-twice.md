# N771: a refund could be paid twice

## How it showed

[An internal review](../incidents/138-a-day-as-a-vendor.md) refunded a sale, waited 40 blocks, emptied the follower's answer, and refunded it again. By reading, `kestrel refund` and an office could also both pay, while neither's refund was posted.

## Cause

Once a refund's order was closed, the wallet took the next unless a follower showed a payment. And an office pays with another order, often from another key, so only a follower kept the two apart.

## Fix

A sale has one order, and its refund has the sale's expiry, which an office waits out ([decision 218](../decisions/218-refunding-with-no-follower.md)). Otherwise the answer is a refund that a base node has executed, or `refund_unknown`.

## Tests

`TestNoRefundIsPaidTwiceThoughEveryFollowerHidesTheFirst` in `test`, `TestTheOfficeRefundsNothingWhileThePayeesRefundCanStillRun` in `internal/office`, the table in `internal/amends/sale_test.go`, and `web/test/refunds.test.ts`.

## After the sale's expiry

That fix left every expired sale to be refunded by hand. A payee with no office now refunds it with the same order and a later expiry, so her devices still pay once.
First an audit looks for another key's refund. If it has too much to read, all the followers must deny one.
`TestASaleThatHasExpiredIsRefundedOnce` and `TestAnExpiredSaleIsLeftToThePayeesOffice` show it.

## What is still open

A payee with an office still gets `refund_unknown`, since the two keys share no window. Only `--agency` tells the wallet of an office, so without it both can pay before either refund is posted.
Taking turns by height would end that, and was not built: each turn must outlast an office's refund of 900 blocks, so every rider who was kept out would wait up to an hour more.
Expected to fail: `TestAnExpiredSaleOfAPayeeWithAnOfficeIsRefundedOnce` in `test`.
