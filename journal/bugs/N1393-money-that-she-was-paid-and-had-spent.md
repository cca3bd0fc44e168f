# N1393: "Ready to spend" had money that she had spent together with a payment to her

**Found by** an internal review of the pages, on real processes.

**How it showed.** She had 20.00, was paid 10.00, and paid 29.00. The operator stopped, and a reorg took both batches. She was shown 20.00, and had 1.00.

**Cause.** Her payment was run again on the chain's balance, which did not cover it.

**Fix.** After a reorg too, the operator's last balance is the ceiling of [N1367](N1367-spent-money-that-shows-as-ready.md).

**Cost.** None.

**Test.** The one that names it in `web/test/outage.test.ts`.
