# N1123: a payout paid a row twice

**Found by** an internal review of the first fix of W3, before its release.

**How it showed.** A declined row was paid by hand with its order, or by a rerun that a restored wallet had forgotten. The next rerun paid it again.

**Cause.** A closed row got a new order once each request in the record had failed. Any other try of the order could have closed it. Deposits had had the same hole for longer.

**Fix.** The search goes by the order, whoever signed it, and up to the present. A first draft stopped at the record's last expiry, which would have missed a later try.

The same review lost the mark that `--new` leaves, by signing another payer's list of the same file name. The mark now goes by the payer and the whole path.

**Tests.** `TestAPayoutDoesNotPayARowWhoseOrderAnotherRequestHasPaid` and `TestAPayoutThatSignedNothingDoesNotPassForTheLast`.
