# 360: What shows that a closed order was never paid?

**This has been replaced.** A base node vouches for its own follower ([520](520-who-is-believed-about-an-order.md)).

A payout's row (J10) and a refund (N771) can be paid under a new order only if the old one never was. A window does not say why an order is closed, and a follower that hid the payment would have it made twice.
Only the last option was built.

| | What goes wrong |
| --- | --- |
| Believe all the followers together | One operator may run them all |
| Go by the payer's proved balance | Any other payment to or from her hides it |
| Have base nodes index orders | It is a follower's largest index, kept for a rare question |
| **Read the receipts from base nodes** | It costs as much as the chain's traffic in those blocks |

[Decision 218](218-refunding-with-no-follower.md) had rejected the last for its cost at the peak. But the alternative was no answer at all, and a search that finds its payment ends there.
`fate.Asker.Audit` runs only after the followers have shown nothing. A payout reads as far as it must. A refund, for which somebody is waiting, gives no verdict if there is too much.
