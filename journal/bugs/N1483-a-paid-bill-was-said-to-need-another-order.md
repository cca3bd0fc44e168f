# N1483: a paid bill was said to need another order

**Found by** an internal review of the commands, on real processes.

**How it showed.** After `deposit --to bob --order`, a `transfer` to bob with that order ended with `nonce_used`, and said that it needs another. So did `pay` after `withdraw --to`.

**Cause.** Only a request of the command's own kind counted as the bill's payment.

**Fix.** Any kind that pays the payee does, and the command ends with `already_paid`. Success still takes this wallet's own request, of the same kind and amount.

**Test.** `TestABillThatAnotherKindOfRequestHasPaidIsCalledPaid`.
