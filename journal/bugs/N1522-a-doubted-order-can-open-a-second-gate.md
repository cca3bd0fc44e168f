# N1522: a doubted order can open a second gate

Gone with doubt, but for the exception of P11. It is what [N1360](N1360-a-doubted-ticket-rides-at-risk-after-lost-disks.md) and [N1521](N1521-a-new-leader-forgot-the-doubted-orders.md) leave.

**Found by** an internal review of the fix of N1360.

**How it shows.** Just after lost disks, an order opens one gate at risk. Before that gate has collected it, it opens another, in one of two ways. It is charged once.

- Its payer signs another try that is dated after the loss, which the sequencer confirms.
- The lead goes to a replica that has not applied the first tap, since it has started from a later snapshot. A leader that is out of date answers without the log, and so also leaves its successor nothing.

**Cause.** The doubted orders are no part of the machine, so they are in no snapshot and decide no verdict.

**What was tried.** We had the machine put off every other attempt of a doubted order, whatever its date. The first test passed. But the sequencer cannot know whether the first gate opened, and a rider whom it kept out is told to pay again with the same order.
400 blocks later her next try still had no verdict. It was undone. Putting the orders in snapshots would change their format, and was not tried.

**Tests.** `TestALaterTryOfADoubtedOrderOpensNoSecondGate` and `TestADoubtedOrderOutlastsASnapshot` are marked.

## On version 5

On version 5, there is no doubt, and gates are without verdicts for 41 blocks. What remains is B10's exception.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestAnUndeclaredRestoreCostsOnePassageAndNoMoney`.
