# What is ready to spend while the operator is silent?

**This still holds.**

The chain's balance lacks what the operator has confirmed and will post. The page kept its last word until the balance changed, and subtracted its own payments.
That was wrong in three ways ([N1246](../bugs/N1246-more-false-figures-and-second-charges-in-the-pages.md)): an amount shows neither that an account has changed, nor in which direction the chain has moved.

| Option | |
| --- | --- |
| The chain's balance alone | Not built. It gives back what she has spent, which was V6 |
| That, less this browser's outbox | Not built. It misses her other devices, and every ride |
| Have the operator list its unposted payments | Not built. The sequencer has no index by key, and one would be on a tap's path |
| Remember payments, and ask the chain about each | Chosen |

`client/spending.ts` starts from the newest balance whose block is still on the chain, by its hash. A follower's receipt, or else a base node's window of that same block, says whether it has each payment.
Those that it lacks are run in turn, as a rebase runs them, so one that is not covered takes nothing. The queue is run by the same function, for what an exit will leave.

One part cannot be exact. The operator's balance shows only the sum of another device's unposted payments. Its last balance is therefore a ceiling, until a batch shows that all of them are posted ([N1367](../bugs/N1367-spent-money-that-shows-as-ready.md)).
Going by a change in the account's nonces was tried first, and failed when a batch had only some.
