# S9: a backup that overlaps a catch-up lacks receipts

Open. No fix has been tried.

## How it showed

An internal review of the base chain took a backup while a node fetched old receipts. The restored node was ready, and answered `unavailable` for them until a read had found the hole.

## Cause

The second pass copies only the end of a table of receipts, though `Fill` writes into its middle. It copies the note of gaps again, so the backup has the old hole and a note that denies it.

## Tests

`TestABackupKnowsOfAGapThatWasFilledBetweenItsPasses`, marked.
