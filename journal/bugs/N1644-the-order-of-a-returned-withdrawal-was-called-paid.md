# N1644: the order of a withdrawal that went back was called paid

**Found by** an internal review of N1485's fix, on real processes.

**How it showed.** On a full chain, a withdrawal to a new key went back to its sender. Another `pay` or `withdraw` with its order ended with `already_paid`, though the payee had nothing.

**Cause.** The search for an order's payment did not ask whom a claim had paid, and the error ignored the answer where there was one.

**Fix.** It asks as `status` does. The command ends with `nonce_used` and says that the money went back, or with status 4 if no base node can say.

**Test.** `TestTheOrderOfAWithdrawalThatWentBackIsNotCalledPaid`.
