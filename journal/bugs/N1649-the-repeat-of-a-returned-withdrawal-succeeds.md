# N1649: the repeat of a withdrawal that went back succeeds

**Found by** an internal review of N1644's fix, on real processes. It is older than that fix.

**How it showed.** On a full chain, a withdrawal went back to its sender. `force burn` with its order ended with 0 as `claimed`, and `withdraw` as `confirmed`.
With no base node, another device got `already_paid`. A `transfer` was told that the order had been paid on the other layer. No money is lost.

**Cause.** `reconsider` and `CheckLayer` do not ask whom a claim paid, and a gateway's repeated confirmation is not looked into.

**Fix.** None yet; it was found too late to try one. `status` says that the money went back.

**Test.** `TestTheRepeatOfAWithdrawalThatWentBackDoesNotSucceed` is marked.
