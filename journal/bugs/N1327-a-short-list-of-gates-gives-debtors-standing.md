# N1327: a short list of gates gives debtors standing after a restore

## How it showed

An internal review found it on real processes. The lines of a lost `gates.csv` came back 3 s apart, and the debtor of a gate that was off rode at risk at another.

## Cause

The office had heard every gate that it knew of, and replaced their standing.

## Fix

An edition of the standing says how many gates were enrolled, and gates show theirs. Restored books are not whole until their list has named that many ([401](../decisions/401-how-do-restored-books-know-that-their-list-is-short.md)).

## Cost

If a gate is left out on purpose, riders gain no standing for a day, unless it is listed and then struck off. A list in which one gate stands in the place of another was not noticed ([N1543](N1543-restored-books-miss-a-replaced-gate.md)).

## Tests

`TestAListThatLacksAGateGivesItsDebtorNoStanding`, `TestRestoredBooksWaitForAsManyGatesAsTheLostOnesHad` and `TestAGateThatWasStruckOffBeforeARestoreIsNotWaitedFor`.
`TestRestoredBooksWaitForAGateThatIsEnrolledAgainLate` demanded that the other gate get a new standing from the short list, which was the bug. It demands the same of wallets as before.
