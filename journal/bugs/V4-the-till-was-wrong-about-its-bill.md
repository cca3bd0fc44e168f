# V4: the till was wrong about its bill

**Found by** an internal review of the clients and pages.

**How it showed.** A paid bill showed its code again after a reload, an outage or midnight. A dropped payment stayed green and then vanished. A reload swapped a printed code for an old "Paid".

**Cause.** The state was the last answer of the operator's watch, which promises no denial, joined with today's takings. Neither was kept.

**Fix.** `vendor/bill.ts` asks for the order's payments, and then asks a base node and the operator about each that it has shown and the follower does not list. The tab keeps them, and follows earlier bills until they are final. It costs up to two more searches for each poll. With no follower, a payment that the till never saw is not found, and it says that it cannot check.

**Test.** `web/test/counter.test.ts`.
