# N1140: the page cannot refund a sale's twin

**Found by** an internal review of the clients and pages.

**How it showed.** Of two sales in one block whose IDs share 28 bits, `prepareRefund` refunds only one. After a sale's expiry it also takes any third key's matching payment for its refund.

**Cause.** A refund's order is the block and those bits. This is W7 in TypeScript.

**Fix.** As for W7. A page reads at most 4,096 runs from a base node.

**Test.** `web/test/refunds.test.ts`.

A later review found that the till, too, checked a refund against the base layer, and called one with no verdict "refunded already". It also kept an idle bill's old order when a price was first typed. `web/test/takings.test.ts` has all three.
