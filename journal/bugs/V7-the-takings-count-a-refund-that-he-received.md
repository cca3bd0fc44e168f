# V7: the takings count a refund that the vendor received

**Found by** an internal review of the clients and pages.

**How it showed.** A refund from another vendor counts as a sale. Yesterday cannot be closed, and closing fails just after midnight (N582). "Refunded" and "Bill paid twice" go by the rows that are loaded, and a split bill is marked as paid twice. His own payment showed as "Paid".

**Cause.** Only the refunder's statement ties a refund to its sale, and the page asks only about today.

**Fix.** His own payment is no longer shown as paid, though a till with no key learns that only once it is posted.
A follower ties a refund to its sale in both parties' statements and histories. Any day can be closed, and one with no final block says so. The till asks the follower for a bill's older payments,
and remembers its price, which alone tells a split from a double payment. Takings go by the statement's times, and not by reckoned ones.

At first every history had the tie. That broke the rule that a pruned follower gives the same receipts as a whole one, so now a caller asks for it, and handles "cannot tell".

**Cost.** A refund that an older follower recorded is tied only in its payer's statement.

**Test.** `web/test/takings.test.ts` and `layers.test.ts`. `counter.test.ts` has his own payment.
