# 631: What do the wallets keep of version 4?

**This still holds.**

Every new chain is on version 5, and the sequencer of version 4 is gone. But a chain stays below version 5 until its administrator upgrades it, and stores and histories keep what was signed before.

| | Kept? | Why |
| --- | --- | --- |
| Drawing plain nonces, and remembering who said that orders were on | No | No gateway takes one. An exit has no nonce, so it works on any chain |
| Reading and following stored plain nonces | Yes | Stores must open whole. An unpaid one is offered to be forced, which the rules still take |
| Forcing with a tap's own kind, and refunds that name no sale | Yes, two predicates | Forcing is for an operator that does not cooperate, and such a one may never upgrade |
| `records_lost`, a withheld try, an expiry that is too far off, a drop that is not provisional | No | Only the old sequencer said so. Each now counts as no answer |
| Four kinds of doubt about a failed run, and polling again for two | One | A forced request has one door, so its failure is its fate. The rest is old history, or a dishonest operator |

**A wrong guess.** The pages drew at the gateway's height only while it lagged by under 1,024 blocks, since the old sequencer had stopped by then. The new one confirms guaranteed fares for as long as it is cut off,
so after 34 minutes every fare would have been `too_early`. The bound is now the batch clock, which the operator itself has posted. The command line, which always drew at the tip, does the same.

**Retries.** The pages must send nothing unasked, since she may have paid another way. That had become the client's only behaviour, and the released `example.ts` looped for ever on a lost answer.
An option on `tend` was the smaller change, but the release already had `mayBeReplaced` for this. So `tend` retries again, and a press from a page sets that.
It retries only after a sending with no verdict, and not when a reorg undoes another device's payment.
