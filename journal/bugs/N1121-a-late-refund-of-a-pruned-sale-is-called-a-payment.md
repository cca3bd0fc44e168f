# N1121: a late refund of a pruned sale is called a payment

**Found by** reasoning, with the fix of R5.

**How it showed.** A refund whose order is over 32 blocks newer than its sale is a `payment` while the floor lies between the two. So is one that an older program recorded, once its sale is pruned.

**Cause.** Such a record does not say that its sale could be below the floor.

**Fix.** A wallet takes the lowest order that is open, so a late refund's order has a closed one a height below it. For such a payment the follower looks for the sale while it records it, and keeps the flag `HadSale`. A period with one is `pruned` once its sale is gone.

**Cost.** One more look at the window for a payment that may be a refund. Each search stops the block's pipeline. Neither was measured.

**Still open.** An internal review showed that this misses two cases of our own wallets. If the vendor's window is still full, the refund has it forget the orders just below, and so passes for a counted order: the window must be read before the run.
And a sale that was pruned before its refund is not found. Taking that for a sale would make a statement `pruned` for any ticket that has its account's first height and is collected late.
An older program's records have no flags, and another wallet may skip open orders. Searching for every payment would cover the second, at an index read for each on the follower's busiest path. Saying `pruned` for any bill that was paid slowly would refuse most vendors' statements.

**Tests.** `TestARefundWhoseFirstOrderWasForgottenIsNotCalledAPaymentOnceItsSaleIsPruned`. `TestARefundWithALateOrderIsNotCalledAPaymentOnceItsSaleIsPruned` and `TestALateRefundOfASaleThatIsPrunedAlreadyIsNotCalledAPayment` are marked.
