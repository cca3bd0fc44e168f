# V7: the takings count a refund that the vendor received

**Found by** an internal review of the clients and pages.

**How it showed.** A refund from another vendor counts as a sale. Yesterday cannot be closed, and closing fails just after midnight (N582). "Refunded" and "Bill paid twice" go by the rows that are loaded, and a split bill is marked as paid twice. His own payment showed as "Paid".

**Cause.** Only the refunder's statement ties a refund to its sale, and the page asks only about today.

**Fix.** His own payment is no longer shown as paid, though a till with no key learns that only once it is posted. **The rest is open,** and has not been tried.

**Test.** The marked test in `web/test/layers.test.ts` shows the refund. `counter.test.ts` has his own payment.
