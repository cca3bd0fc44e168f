# 411: Who must wait in a hold?

**This has been replaced.** One pass finds the contested taps ([514](514-which-taps-wait-after-an-outage.md)).

A hold stopped every gate for up to 80 s ([N112](../bugs/N112-a-series-of-reorgs-stops-taps-for-80-s.md)). In [152](152-the-hold-after-a-series-of-reorgs.md) we guessed that to let some taps through would take a state for each order that a reorg could bring about. It takes one list.

Those orders run the same requests, and differ only in where the entries come, and so in what has expired. Take an account that no unfinal entry names, that no unfinal payment pays,
and whose own unfinal requests have all succeeded and outlive the hold. Each of those had only her final balance to draw on, so it succeeds in every order, and so does her next.
A dropped payment to her can only come back, which gives her more. Every other account is *contested*.

| Option | |
| --- | --- |
| Let every tap through | Built as a check. `TestNoTapThatPassesAHoldIsDroppedByAReorg` then fails, as it does if payees are left off the list |
| Keep the list in the machine | Not built. It would have to be in snapshots |
| **The leader makes the list, and adds each new entry before it proposes that** | Chosen. A new leader, a rebase or a longer hold stops everybody until the next block |

A contested tap hears `outcome_unknown`. We first wrote `unavailable`, which a gate takes for the end of all service, and then `busy`, which must not stand for an outage.

## Cost

- The leader reads all unfinal batches once, and keeps up to 80 MB. With over a million contested accounts, or a drop inside a checkpoint, everybody waits as before.
- A tap that passes is never dropped by one more reorg, but its position can move.
- A contested rider stays out, where a gate used to let her ride at risk. The list errs towards waiting: she may have had enough in every order.
