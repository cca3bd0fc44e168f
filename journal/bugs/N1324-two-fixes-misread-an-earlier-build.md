# N1324: two fixes misread what an earlier build wrote

## How it showed

An internal review of the fixes found both on real processes. One call from a gate of `2d76c37c` ended all refunds, and books of that build counted a journal again under a new key.

## Cause

The fixes of N1158 and N1319 changed a message and a row in place. We had assumed that nobody runs a build between releases.

## Fix

The longer message has a mark of its own, and the row is found by its beginning.

## Tests

`TestAFileWithNoNoteOfDeletionsIsReadWhole` and `TestAJournalCountsOnceUnderANewKey`.
