# N1543: restored books miss a gate that has replaced another

## How it showed

An internal review replaced a gate after a backup, ran up a debt at the new one, restored the books with their list, and struck off the old gate again. The debtor was told `good` and rode at risk, and `status` was healthy.

## Cause

An edition had only the number of gates, which was the same.

## Fix

An edition also counts the gates ever enrolled, and books keep their keys. A backup waits until it has been given as many new ones ([440](../decisions/440-how-do-restored-books-know-that-a-gate-was-replaced.md)).

That left empty books, which know no retired gate and went by the number alone.

## What replaced it

The counts are gone ([640](../decisions/640-how-does-the-office-answer-from-the-log.md)). The log has the list of gates, and an old file gives none up: `TestAnOldListOfGatesGivesNoneUp`.
A gate that neither the log nor the list knows is still missed until it is listed. That is now a stated limit of a restore, and the marked test went with the promise that it asserted.

## The bound

No office can wait for a gate of which its log, its list and every gate that reports know nothing: that world looks the same as one without it. So this stays, as a limit with a bound.
Money goes back by itself only as change from a priced entry, or as the refund of a ticket that a known gate may have had charged and then turned away. An entry at the unknown gate is a payment with no tap, which is held and then kept as a prepayment.
So the loss is one ticket for each such refusal whose ticket then opened the unknown gate, and whatever a rider asks back of those prepayments, which becomes her debt once the gate is listed.
`TestAGateThatNobodyKnowsCostsOnlyTheTicketsThatAKnownOneTurnedAway` has three rides there, of which one is refunded.
