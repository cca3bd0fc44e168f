# N1642: `status` let the repeat of a bill with no verdict pay again

**Found by** looking for N1640's mistake elsewhere.

**How it showed.** A repeat stopped, and named `kestrel status`. That said `not_found`, since a gateway still held the bytes. Her next repeat drew a new order.

**Cause.** `status`, `history` and `watch` marked the bill unpaid on any setback. The wallet retries an unpaid order of its own, but passes over an unpaid bill.

**Fix.** Such a bill stays marked as unsettled, whatever setback she is shown. The first fix left it with no verdict, which caused [N1648](N1648-a-failed-try-was-forced-again.md).

**Tests.** The table of [N1640](N1640-a-reverted-bill-was-paid-again.md), and `TestABillThatIsNotFoundStopsEveryRepeat`.
