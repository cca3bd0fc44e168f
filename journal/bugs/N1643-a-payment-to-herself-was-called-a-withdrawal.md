# N1643: a withdrawal was called paid after a payment to herself

**Found by** an internal review of N1483's fix, on real processes.

**How it showed.** After `pay alice alice --order`, `withdraw` with that order ended with `already_paid`, though nothing was withdrawn.

**Cause.** That fix let any kind of request to the payee count as the order's payment. The pages had an exception for her own money, and the commands did not.

**Fix.** What she sends to herself counts only for a purchase of the same kind. Any other ends with `nonce_used`.

**Test.** `TestAPaymentToHerselfIsNoWithdrawal`.
