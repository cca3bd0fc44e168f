# N1325: three flaws in the fixes for restored books

## How it showed

An internal review of the fixes of N1158 and N1241 found them on real processes. With whole books, refunds were withheld after a gate got a new key, or had its note of deletions damaged.
And if a lost `gates.csv` came back in parts, a silent gate's debtor was told `good`.

## Cause

The office sought the deleted segment only under the new key. The note had one copy. Only the first list of gates was awaited.

## Fix

The office looks under the old key too, and the note is kept twice. After a restore, a gate that is enrolled late is awaited too.
What the office has published while its list was short cannot be taken back, so the list should be restored whole.

## Tests

`TestWhatAGateDeletedUnderItsOldKeyIsNotLost`, `TestAGateTellsEachRunOfTheOfficeWhichPassagesItHasDeleted` and `TestRestoredBooksWaitForAGateThatIsEnrolledAgainLate`.
