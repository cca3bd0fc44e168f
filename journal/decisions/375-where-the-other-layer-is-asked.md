# 375: Where does a wallet ask the other layer?

**This has been replaced.** A purchase is its order ([530](530-a-purchase-is-its-order.md)), and an order names its layer ([630](630-an-order-names-its-layer.md)).

[Decision 129](129-one-bill-on-two-layers.md) had it ask before it signs a bill. Five ways round that were found (N1242, N1245), since signed bytes leave again and again.

| | What goes wrong |
| --- | --- |
| A check in each caller | This was the code. `send`, put-backs and payouts had none |
| Only for orders that the wallet was given | Every order is printed, and the manual tells her to name it on any device |
| The same proof for every request | A plain transfer could not be put back while the operator is dead, and a collector with only a gateway could send no ticket |
| **In `Wallet.Send`, with a proof that depends on where the order came from** | While the other layer is silent, an order that the wallet drew goes unproved |

Only the first and the last were built. `Send` skips the question for an order that it has just drawn, and for `--nonce`.
A payout has too many rows for the outbox, so its one sending function asks the same `CheckLayer`, for all rows at once.

A window also closes the orders that it forgets, and asking more often would have refused more unpaid bills (J18). So a closed order that no follower explains is now audited, which on the base chain means reading its blocks.
If that outlasts the command's patience, the answer is `wrong_layer`, as it was.

A rerun of a payout makes one more call for each row that it sends. In one run on four busy cores, 5,000 payments took 0.5 s and their rerun 1.8 s; as many deposits took 0.4 s and 3.1 s.
With the nodes 50 ms away, one run of 3,000 rows with `--wait final` took 35 s, against 17 s before.
