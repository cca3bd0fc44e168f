# N1121: a late refund of a pruned sale is called a payment

**Found by** reasoning, with the fix of R5.

**How it showed.** A refund whose order is over 32 blocks newer than its sale is a `payment` while the floor lies between the two. So is one that an older program recorded, once its sale is pruned.

**Cause.** Such a record does not say that its sale could be below the floor.

**Fix.** **Open.** It takes a search for every payment, when it is recorded or pruned. Saying `pruned` for any bill that was paid slowly would refuse most vendors' statements.

**Test.** `TestARefundWithALateOrderIsNotCalledAPaymentOnceItsSaleIsPruned`, marked.
