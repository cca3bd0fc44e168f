# N1255: rows were paid by hand beside their payout

**Found by** an internal review of the fixes of N1243 and N1245.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One wallet paid a row by `transfer --order` while the row was on its way, or with its first order after it had been renewed | The outbox has no rows | A bill is also checked against the payer's unfinished or renewed payouts, whose records say which rows are `Idle` |
| A restored payout skipped a forgotten order that had been paid on the other layer | It asked only about the orders in its record | A renewal that skips an order audits the other layer too |

A row whose order is closed on the other layer, where no node shows why, now ends with 4 and not 1.

**Cost.** Each bill reads those records. A row that an older program left unpaid needs a rerun, or `--insist`, before it is paid by hand on the other layer.

**Tests.** The last three of `test/payout_byhand_test.go`.
