# R5: pruning changed statements and payouts

**Found by** an internal review of the clients.

**How it showed.** A follower that had pruned a sale called its refund a payment. A paid list ended with status 4 once its receipts were gone, and turned unfinished.

**Cause.** Each took a missing receipt for nothing, or for silence.

**Fix.** A follower marks a payment that looks like a refund as it records it. If it finds no sale for one, and lacks the block that its order names, it says `pruned`, and the command asks another.
Doubting every order from before the floor was rejected, since wallets count on from one draw for 12 hours. Storing the tie would put a search in the way of every block. N1121 is what is left.

A payout records each row's confirmation. That stands once base nodes show the order closed and no node keeps its receipt. Silence never makes a payout unfinished.

**Test.** `TestSalesAndRefundsReadAlikeWithTheFloorAtEveryHeight` and `TestEveryCommandAnswersAsOnAWholeClusterOrSaysThatItCannotTell`.
