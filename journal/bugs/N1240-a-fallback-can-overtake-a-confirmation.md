# N1240: a fallback can overtake a confirmation

Open.

## How it showed

In an internal review a rider queued a withdrawal of everything, and then paid 90.00 while the sequencer was cut off from the base chain. The payment was confirmed. After the deadline a fallback ran the withdrawal, and the payment was `dropped`.
The brief allows a confirmation to be lost only in a crash.

## Why it stays

A sequencer that is cut off cannot tell whether a rider has since queued an exit, and the base chain must run that exit by its deadline whatever the operator does. So a confirmation that is given before its batch is beyond any reorg can always be overtaken.
The alternatives are to confirm only after 40 blocks, which no gate can wait for, or to let the operator hold up an exit.

The case in which the sequencer has already read the entry could be avoided, by confirming nothing that a queued request could leave unfunded. That would keep her from the gates for 64 blocks on a healthy chain,
and she need only queue the withdrawal a moment later. So it was not built.

The same goes for a sequencer that confirms while it is cut off ([N411](N411-a-replica-cannot-check-its-queue-in-a-base-outage.md)). To stop sooner would drop fewer payments, but not none, and would give up riding through an outage of the base chain.

A review of a cluster's record found promises 15, 54, 72 and 80 broken in this way: a payment moved or was dropped, after its command had ended with 0.

## Tests

`TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal`, marked, queues the withdrawal after the confirmation.
