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

That fix left every expired sale to be refunded by hand. The payee now refunds it with the same order and a later expiry, so her devices still pay once.
First an audit looks for another key's refund. If it has too much to read, all the followers must deny one.

At first only `--agency` kept her from paying beside her office, so the default could pay twice, and with the flag she could not refund at all.
Now the two take turns, whether or not she names an office ([decision 416](../decisions/416-a-payee-and-her-office-take-turns.md)).
A review found that the wait used up the command's patience, so that it doubted the refund which the office had just made. The patience now begins after the wait.

`TestARefundThatWaitsForItsTurnShowsTheOfficesRefund`, `TestAPayeeWhoDoesNotNameHerOfficeDoesNotRefundBesideIt`, `TestAnExpiredSaleOfAPayeeWithAnOfficeIsRefundedOnce`, `TestTheOfficeRefundsOnlyInItsTurn` and `TestNobodySignsARefundWhileTheOthersCanStillRun` show it.

## In TypeScript

The till takes the same turns, and both languages pass `internal/amends/testdata/turns.json`. It has one follower and a small audit, so it takes that follower's denial only for a payee with no office.
It also says that her own refund is pending while no base node has executed it. The tests are in `web/test/refunds.test.ts`.
