# N1642: `status` let the repeat of a bill with no verdict pay again

**Found by** looking for N1640's mistake elsewhere.

**How it showed.** A repeat stopped, and named `kestrel status`. That said `not_found`, since a gateway still held the bytes. Her next repeat drew a new order.

**Cause.** `status`, `history` and `watch` marked the bill unpaid on any setback. The wallet retries an unpaid order of its own, but passes over an unpaid bill.

**Fix.** They leave a bill with no verdict as it is, unless a base node shows that its try has ended.

**Tests.** The table of [N1640](N1640-a-reverted-bill-was-paid-again.md), and `TestABillThatIsNotFoundStopsEveryRepeat`.
