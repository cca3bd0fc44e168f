# N1240: a fallback can overtake a confirmation

A limit of protocol 5 (section 14.3).

## How it showed

In an internal review a rider queued a withdrawal of everything, and then paid 90.00 while the sequencer was cut off from the base chain. The payment was confirmed. After the deadline a fallback ran the withdrawal, and the payment was `dropped`.
The brief allows a confirmation to be lost only in a crash.

## What is fixed

A rebase drops no payment for an entry that no fallback has run, if its batch can land first ([410](../decisions/410-which-entries-go-first-in-a-rebase.md)).
To confirm nothing on money that a queued request will take was built, and undone ([412](../decisions/412-money-that-the-queue-will-take.md)).

## Why the rest stays

A sequencer that is cut off cannot tell whether a rider has since queued an exit, and the base chain must run that exit by its deadline whatever the operator does. So a confirmation that is given before its batch is beyond any reorg can always be overtaken.
The alternatives are to confirm only after 40 blocks, which no gate can wait for, or to let the operator hold up an exit.

Take two histories in which she pays, and the operator is then cut off for good before any block has the batch. In one she queues an exit a moment later. The sequencer has seen the same in both when it answers,
and in the second the chain has only the exit, which P3 makes it run. So whatever confirms before a batch is fixed loses some payment.

The same goes for a sequencer that confirms while it is cut off ([N411](N411-a-replica-cannot-check-its-queue-in-a-base-outage.md)). To stop sooner would drop fewer payments, but not none, and would give up riding through an outage of the base chain.

A review of a cluster's record found promises 15, 54, 72 and 80 broken in this way: a payment moved or was dropped, after its command had ended with 0.

## Tests

`TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal`, marked, queues the withdrawal after the confirmation, and `TestAConfirmationOutlivesAFallbackThatRunsAnEarlierWithdrawal` before it.

## On version 5

On version 5, a guaranteed payment is paid by the float (`TestEveryGuaranteedFareIsPaidThoughAllRidersQueueTheirMoney`). For other payees it is a limit that no sequencer can avoid, stated in section 14.3 of the protocol. `TestACutOffLeaderConfirmsOnlyWhatTheFloatGuarantees` tests its bound.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)).
