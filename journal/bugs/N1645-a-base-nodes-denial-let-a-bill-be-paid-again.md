# N1645: a base node's denial let the repeat of a paid bill pay again

**Found by** an internal review of N1584's fix, on real processes.

**How it showed.** `pay --order` was confirmed, and its answer was lost. She repeated it twice with no follower named, and the second drew a new order: 40.00 for 20.00.

**Cause.** "Not found" counted as a denial, even from nodes that would not know of the payment.

**Fix.** The rule of [N1640](N1640-a-reverted-bill-was-paid-again.md).

**Test.** `TestABaseNodesDenialOfABillLetsNoRepeatPayAgain`.
