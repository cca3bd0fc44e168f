# J5: the wallet can offer to repay what she has paid

This bug is partly fixed, and is still open.

**Found by** reasoning, in [decision 176](../decisions/176-when-a-ride-ends.md).

**How it showed.** An office named a paid fare as a debt, or a repaid debt under another order. The follower denied the payment, and the wallet offered "Repay".

**Cause.** A base node shows that an order is closed, and not by what. It finds a payment only by its position, which the follower had to name.

**Fix.** The device keeps the positions of its last 1,024 fares and bills, and asks a base node about those first.

**Still open** for a fare whose payment this phone never saw, or whose receipt base nodes have pruned. Reading every receipt is bounded at 4,096 runs, which is seconds of a busy chain.
Offering no closed ticket at all would leave an honest debtor (J4) with no way back into good standing. A fix needs an index by request at base nodes.

**Tests.** `web/test/debts.test.ts`, where one is marked.
