# N562: a bill was paid on both layers

## How it showed

With the operator dead, a rider paid a link in the page, which stayed at "Sending", and then paid it with base money. The operator came back, and both were charged (U7).

Once that was fixed, [an internal review](../incidents/132-review-of-orders.md) found the command line's half, with no fault at all. One device ran `transfer --order`, and another `pay` with the same order. Both ended with 0.

## Cause

Each layer has its own window, so the chain charges an order once on each. The command line looked for the order only in its own outbox.

## Fix

Both wallets look at the other layer before they sign a bill ([decision 129](../decisions/129-one-bill-on-two-layers.md)): in their own records, at a base node, and for a transfer in a follower's history. The command line stops with `wrong_layer`.

A payment that was confirmed and in no block was still unseen. So before base money pays a bill, the wallets now ask the operator whether the order is closed, and search the queue.
A bill with no verdict is checked again before it is sent again.

An order that the wallet had drawn was still sent again while the other layer was silent. Now silence holds it too. An earlier purchase with no verdict, which she has not asked to send, is held even if the wallet has no address to ask.
Two cases go unasked. A payment that she types into a wallet with no such address is sent, or a wallet with only a gateway could never repeat a decline. And a request that a block has held is put back, as anybody could do.

## Cost

In an outage of one layer, a purchase on the other needs `--new` if an earlier one to its payee is unpaid.
With no operator, base money pays a bill only if she insists. A window also closes what it has forgotten, so a bill that nobody paid can be refused until she does.

## Still open

A request that is on its way is known to no node, so no question finds it. Only a rule could refuse it, and each layer learns of the other 40 to 64 blocks late.
Voiding the order on the rollup before every transfer was built. A last try that overdraws closes the order, and takes no money. The marked test then passed.
But a bill whose transfer was refused, or dropped by a reorg, could never be paid on the rollup, and two tests of that failed. Every other device also saw a closed order that it could not explain. That is commoner than the race, so it was not kept.
No wallet can do better. To keep each other out, two devices must each leave a mark before they look. The only mark that an order can have is that it is closed, and the void above was that.

## Tests

`test/layers_test.go`, where `TestABillThatIsOnItsWayIsNotPaidOnTheOtherLayer` is marked; `web/test/layers.test.ts`; and the two in `web/test/orders.test.ts` that name U7.

## Ended

A bill is now written `bill1…`, and no command takes one for base money, so it lives in one window and nobody is asked ([decision 530](../decisions/530-a-purchase-is-its-order.md)). The test is `TestBaseMoneyNeverPaysABill`.
An `ord1…` is a payer's own key for retries. Her wallet keeps it to one layer, and another device refuses it once that layer shows it closed.
The pages refuse every link with an order for base money. Their tests are the two that name N562, in `web/test/model.test.ts` and `orders.test.ts`.
