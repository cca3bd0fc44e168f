# N1240: a fallback can overtake a confirmation

Open.

## How it showed

In an internal review a rider queued a withdrawal of everything, and then paid 90.00 while the sequencer was cut off from the base chain. The payment was confirmed. After the deadline a fallback ran the withdrawal, and the payment was `dropped`.
The brief allows a confirmation to be lost only in a crash.

## Why it stays

A sequencer that is cut off cannot tell whether a rider has since queued an exit, and the base chain must run that exit by its deadline whatever the operator does. So a confirmation that is given before its batch is beyond any reorg can always be overtaken.
The alternatives are to confirm only after 40 blocks, which no gate can wait for, or to let the operator hold up an exit.

Only the case in which the sequencer has already read the entry could be avoided, by confirming nothing that a queued request could leave unfunded. That has not been tried.

## Tests

`TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal`, marked, shows that case.
