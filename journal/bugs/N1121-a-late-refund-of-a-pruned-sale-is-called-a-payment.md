# N1121: a late refund of a pruned sale is called a payment

**Found by** reasoning, with the fix of R5.

**How it showed.** A refund whose order is over 32 blocks newer than its sale is a `payment` while the floor lies between the two. So is one that an older program recorded, once its sale is pruned.

**Cause.** Such a record does not say that its sale could be below the floor.

**Fix.** A wallet takes the lowest order that is open. For such a payment the follower looks for the sale while it records it, and keeps the flag `HadSale` if it finds one or lacks some blocks. A period with one is `pruned` once its sale is gone.

The first fix read the window after the run. An internal review showed that a full window then forgets the orders just below, so the refund passed for a counted order. It is now read before the run.
That fix also took a sale that was not found for no sale. Doubting every lowest open order would have made an agency's statement `pruned` for a late ticket, so those that were just drawn, or lie at an account's opening or just above a used order, are left out.

Another wallet may skip open orders, so the follower also looks for the sale of any other bill that no gate admitted. That was once undone for its cost, and is back, since a right answer comes first.

**Cost.** When that search was first built, a follower replayed 108,000 such bills a second, and not 230,000.

**Gone from version 5,** where a refund names its sale in what is signed, and a follower guesses nothing (`TestOnlyARefundThatNamesItsSaleIsOne`).

**Still open in older blocks.** Nothing says that these are refunds but the sale, which is gone:

| Case | Why doubt is no fix |
| --- | --- |
| Another wallet refunds a sale that is pruned already | It looks like any bill, so every period with a bill would be `pruned` |
| `8ffac259` recorded the refund, with no flag | It was built, and an upgraded follower called plain sales `pruned`, since wallets count on from one draw |

**Tests.** Six in `internal/follower/prune_orders_test.go` name this bug, and one of them is marked.

What was recorded below version 5 names no sale, so no follower can tell. That is now a stated limit, and the marked test is gone. Its counterpart is `TestOnlyARefundThatNamesItsSaleIsOne`.
