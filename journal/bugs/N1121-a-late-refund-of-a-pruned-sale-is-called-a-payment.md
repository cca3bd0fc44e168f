# N1121: a late refund of a pruned sale is called a payment

**Found by** reasoning, with the fix of R5.

**How it showed.** A refund whose order is over 32 blocks newer than its sale is a `payment` while the floor lies between the two. So is one that an older program recorded, once its sale is pruned.

**Cause.** Such a record does not say that its sale could be below the floor.

**Fix.** The follower looks for a payment's sale while it records it, and keeps the flag `HadSale`. A period with one is `pruned` once its sale is gone.
It skips the search for what no refund is: a payment that a gate admitted, whose order was counted or just drawn, or whose payee has never paid.
If the sale may be gone already, it sets the flag for the order that a wallet takes for a late refund, which is the lowest that is open.
A record of `8ffac259` has no flags, so it is doubted if its order is old. New records that are no refunds say so, with `NoRefund`.

**What went wrong on the way.** The first fix read the window after the run. An internal review showed that a full window then forgets the orders just below, so the refund passed for a counted order. It is now read before the run.
It also took a sale that was not found for no sale. Doubting every lowest open order would have made an agency's statement `pruned` for a late ticket, so those at an account's opening, or just above a used order, are left out.

**Cost.** An index read for each bill that is paid, which stops the block's pipeline. That was not measured. Gates' payments cost one comparison.
In old records, the twelve hours above the floor are more often `pruned`.

**What no follower can tell.** A wallet that breaks the protocol's rule can refund, with any order, a sale that is pruned already. That looks like any bill.

**Tests.** The six in `internal/follower/prune_orders_test.go` that name this bug.
