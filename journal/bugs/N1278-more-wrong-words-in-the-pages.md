# N1278: what the fix of N1246 missed, or broke

**Found by** an internal review of that fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A waiting bill was offered though her other phone had paid it, or newer rows hid the payment | Only the rows on the screen were read | Each phone's history is read back to the bill, up to 1,000 rows |
| A bill that was paid behind "A code to print" was never announced | It stayed the till's bill, out of sight | Ticking that leaves the bill |
| Of two payers, one was dropped with no warning | Any payment of the price made a loss good | Only that payer's next try does |
| A duplicated tab had the same bill | A tab's storage is copied | It asks the other tabs |
| With $20, a top-up of $10 and $29 paid, a reorg showed $20 to spend | Her payment ran without the deposit before it | Each runs after the deposits that were eligible by then |
| A queued payment was subtracted though its order was paid, or its payee had no account | It went by the ID and the amount | It goes by the order, and asks about the payee |

**Tests.** Those that name it in `web/test/counter.test.ts` and `web/test/outage.test.ts`, and "so does a new tab" in the first.

## A lead that did not reproduce

The back-forward cache might bring back a till with an old bill. With that cache on in Chromium 156, a tab showed one bill, left, showed another, and went back to the first page. It had the latest bill, since the newer till's message to other tabs evicts the old page.
A wallet whose key had been replaced meanwhile was loaded again too. No other browser was tried.
