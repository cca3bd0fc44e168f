# N1208: a killed backup stayed on the disk for ever

## How it showed

An internal review found it by reading. It was not shown on real processes.

## Cause

Only the backup's own process removed `*.partial-*`.

## Fix

A backup holds a lock in its directory, and the next one in the same place removes those whose lock is free. What an earlier release left has no such file, and stays.

## Tests

`TestABackupClearsAwayOnlyThoseThatWereKilled`.
