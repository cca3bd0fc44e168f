# N1646: an old bill with no verdict hid a later purchase with none

**Found by** an internal review of N1640's fix, on real processes.

**How it showed.** A bill of 20.00 never arrived, and the answer to a later 5.00 was lost. The repeat of 5.00 was told only of the 20.00, so she added `--new`: 10.00 for 5.00.

**Cause.** The wallet settled the oldest first, and that fix kept it open for a day.

**Fix.** It turns first to the newest of the same amount. Every stop names each other order that she may be repeating.

**Test.** `TestAnOldBillHidesNoLaterPurchase`.
