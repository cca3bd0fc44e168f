# N1436: a refund that a withdrawal had paid was paid again

**Found by** an internal review of the pages, which had the same mistake.

**How it showed.** A vendor paid a refund's order with `withdraw --to BUYER --order`. `kestrel refund` then paid the buyer again, under the next order.

**Cause.** Only a payment counted as the refund, so the order seemed to have gone to something else.

**Fix.** A withdrawal to the buyer counts too.

**Test.** `TestARefundThatWasPaidByAWithdrawalIsNotPaidAgain`.
