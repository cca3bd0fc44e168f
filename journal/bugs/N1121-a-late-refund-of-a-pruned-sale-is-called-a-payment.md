# N1121: a late refund of a pruned sale is called a payment

**Found by** reasoning, with the fix of R5.

**How it showed.** A refund whose order is over 32 blocks newer than its sale is a `payment` while the floor lies between the two. So is one that an older program recorded, once its sale is pruned.

**Cause.** Such a record does not say that its sale could be below the floor.

**Fix.** A wallet takes the lowest order that is open. For such a payment the follower looks for the sale while it records it, and keeps the flag `HadSale` if it finds one or lacks some blocks. A period with one is `pruned` once its sale is gone.

The first fix read the window after the run. An internal review showed that a full window then forgets the orders just below, so the refund passed for a counted order. It is now read before the run.
That fix also took a sale that was not found for no sale. Doubting every lowest open order would have made an agency's statement `pruned` for a late ticket, so those that were just drawn, or lie at an account's opening or just above a used order, are left out.

**Cost.** A few looks at the window for a payment that no gate admitted.

**Still open.** Both cases had a fix, which another review showed to be worse than a wrong label, and which was undone.

| Case | What was built | Why it was undone |
| --- | --- | --- |
| Another wallet skips open orders | A search for the sale of every bill | A follower replayed 108,000 bills a second, and not 230,000 |
| `8ffac259` recorded the refund, with no flag | Doubting every such record whose order is old | An upgraded follower called plain sales `pruned`, since wallets count on from one draw |

**Tests.** Six in `internal/follower/prune_orders_test.go` name this bug, and two of them are marked.
