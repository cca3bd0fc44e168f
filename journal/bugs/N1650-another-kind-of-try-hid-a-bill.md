# N1650: a try for another purchase hid a bill with no verdict

**Found by** an internal review of N1647's fix, on real processes. It is older than that fix.

**How it showed.** A bill was charged, and its answer lost. With the operator away she tried its order as a withdrawal to the same payee, which learnt nothing. Her next repeat drew a new order: 40.00 for 20.00.

**Cause.** An order's newest try speaks for it, and that one was not like the repeat.

**Fix.** A purchase with no order passes over such a try, unless it has ended the order.

**Test.** `TestATryForAnotherPurchaseHidesNoBillWithNoVerdict`.
