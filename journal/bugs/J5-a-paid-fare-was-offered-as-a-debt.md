# J5: the wallet can offer to repay what she has paid

This bug is fixed, as its last paragraph says.

**Found by** reasoning, in [decision 176](../decisions/176-when-a-ride-ends.md).

**How it showed.** An office named a paid fare as a debt, or a repaid debt under another order. The follower denied the payment, and the wallet offered "Repay".

**Cause.** A base node shows that an order is closed, and not by what. It finds a payment only by its position, which the follower had to name.

**Fix.** The device keeps the positions of its last 1,024 fares and bills, and asks a base node about those first.

For any other fare it reads a base node's receipts, if there are at most 4,096. Failing that it goes by her window: an order that is closed above an open one was paid, so the follower must show by what.

**Cost.** Up to 64 calls for a debt whose order is closed.

**Still open** on a busy or pruned chain, for a fare that this phone never saw paid, once her account has forgotten all its lower orders.
Offering no such ticket would leave an honest debtor (J4) with no way back into good standing. A fix needs an index by request at base nodes.

**Tried.** A version also demanded a statement that adds up to her proved balance, with each line checked at a base node. On a real cluster it offered nothing when the follower only left the fare out.
But a follower that claimed to have pruned, and lowered the opening balance to match, had the fare offered again: no node proves an old balance. Refusing pruned statements would strand honest debtors, so it was undone.

**Tests.** `web/test/debts.test.ts`, where one is marked.

**How it ended.** A closed order is called unpaid only on a base node's `GetOrder`, and otherwise no debt is offered ([decision 540](../decisions/540-what-the-pages-stopped-guessing.md)). The log of positions and the reading of receipts are deleted, and the test is no longer marked.
