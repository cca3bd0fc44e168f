# N1649: the repeat of a withdrawal that went back succeeds

**Found by** an internal review of N1644's fix, on real processes. It is older than that fix.

**How it showed.** On a full chain, a withdrawal went back to its sender. `force burn` with its order ended with 0 as `claimed`, and `withdraw` as `confirmed`.
With no base node, another device got `already_paid`. A `transfer` was told that the order had been paid on the other layer. No money is lost.

**Cause.** `reconsider` and `CheckLayer` do not ask whom a claim paid, and a gateway's repeated confirmation is not looked into.

**Fix.** `reconsider` now asks, so no repeat is called `claimed`.

**What is left.** A gateway's confirmation is true of the burn, and the first `withdraw` gets the same. The other layer's check goes by `fate.Payment`, which does not know whom a claim paid, and so refuses with the wrong reason. That was not attempted.

**Tests.** `TestTheRepeatOfAWithdrawalThatWentBackDoesNotSucceed`, and the marked `TestTheOrderOfAWithdrawalThatWentBackIsNotCalledPaidOnTheOtherLayer`.

## Ended

A withdrawal pays no bill, and one that went back does not keep base money from taking its order ([decision 530](../decisions/530-a-purchase-is-its-order.md)). The repeat of a withdrawal looks at its order, which says whom the claim paid.
With no base node another device ends with 4, and not with `already_paid`.
