# N1543: restored books miss a gate that has replaced another

## How it showed

An internal review replaced a gate after a backup, ran up a debt at the new one, restored the books with their list, and struck off the old gate again. The debtor was told `good` and rode at risk, and `status` was healthy.

## Cause

An edition had only the number of gates, which was the same.

## Fix

An edition also counts the gates ever enrolled, and books keep their keys. A backup waits until it has been given as many new ones ([440](../decisions/440-how-do-restored-books-know-that-a-gate-was-replaced.md)).

## Still open

Empty books know no retired gate, so they go by the number alone. With an old list of the right length they miss the new gate. Decision 440 says why a digest of the list was not added.

## Tests

`TestRestoredBooksWaitForGatesThatHaveReplacedOthers` and `TestAnEditionKeepsItsCountsAtAGate`. `TestEmptyBooksWaitForAGateThatHasReplacedAnother` is marked.
