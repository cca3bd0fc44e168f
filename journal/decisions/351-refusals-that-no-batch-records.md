# 351: What may be said of a refusal that no batch records?

**This has been replaced.** Every such refusal is posted as a void ([511](511-where-is-a-verdict-made.md)).

`unknown_payee`, `too_old` and the declines of a plain nonce bind only their attempt, so the queue could pay a request that had just been refused ([N1100](../bugs/N1100-a-refusal-of-one-attempt-does-not-bind-the-queue.md)).

| Option | |
| --- | --- |
| Never give them | Not built. It is the only complete remedy. But a mistyped payee, and every rider with no money and a wallet of `a67a205`, would wait a day for an answer, and plain nonces are promised to work as they did |
| The sequencer forces the try, which uses it | Not built. It could pay what was about to be refused, takes 128 blocks, and does nothing for a plain nonce |
| Ask a base node about each | Not built. Strangers get such refusals for nothing, and each would cost the base chain a read |
| Each replica reads the queue up to the tip | Chosen. It also remembers what a reorg has taken, and may bring back |

A refusal is withheld if the request is in that book, or if the tip's entries are unread after 100 ms. No replicated state changes.

We also built withholding them once the base chain has been silent for five blocks and 3 s, and took it out. A sequencer cannot tell a cut from a base outage, in which declines must go on:
`TestABaseOutageThatIsLongerThanTheDeadlineShutsTheGatesUntilItEnds` failed.

A collect then hears `outcome_unknown`. An admit hears `busy`. The first version said `too_early`, on which a gate opens at risk for a rider with a pass, who could have forced her own unfunded ticket.
