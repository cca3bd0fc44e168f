# N1319: a damaged journal counted again under a new key

## How it showed

An internal review of the gate found it on real processes. A gate had a new key and a damaged first record, and each tap of that segment became `shown_twice`.

## Cause

The office knew a segment by its name and its first record.

## Fix

The name is random, and is enough.

## Tests

`TestAJournalCountsOnceUnderANewKey`.
