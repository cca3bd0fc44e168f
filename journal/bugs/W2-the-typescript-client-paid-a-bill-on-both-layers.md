# W2: the TypeScript client paid a bill on both layers

**Found by** an internal review of the clients and pages.

**How it showed.** A top-up or withdrawal paid an order that the other layer had paid. So did a transfer, from a busy account or with a silent follower.

**Cause.** The check went by kind, read 100 receipts, and took silence for no payment. The same search left a repeat unknown (W9).

**Fix.** `fate.ts` gathers evidence, and `judge.ts` answers paid, unpaid or unknown, by the table that Go passes. One check goes by the layer. With no follower, a bill is paid in base money only if she says that she has not paid it. N562 has the payment that is not posted yet.

**Test.** `web/test/layers.test.ts` and `judge.test.ts`.
