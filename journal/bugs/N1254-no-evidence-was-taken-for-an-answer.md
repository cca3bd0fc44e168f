# N1254: no evidence was taken for an answer

**Found by** an internal review of the fix of N1245.

**How it showed.** With no follower's address, a repeat paid an order that was final in base money. A payout of several rows could not be finished once the base chain had closed one of their orders.

**Cause.** `fate.Orders` took an answer with no reason for a known one, but that is also what no evidence gives. So the order was neither audited nor called closed. The fix's own tests had one row, and a follower.

**Fix.** It asks `isKnown`. That costs nothing.

**Tests.** `TestAPayoutOfWhichOneRowWasPaidByTransferIsFinished` and `TestAWalletWithNoFollowerSeesWhatBaseMoneyHasPaid`.
