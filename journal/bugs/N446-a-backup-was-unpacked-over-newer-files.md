# N446: a backup was unpacked over newer files

## How it showed

An internal review of the operator's tools unpacked a backup over a node's `data/`, whose log had been compacted since. The node would not start: `corrupt data on disk`. It gave no wrong answer.

## Cause

The runbook did not say to empty the directory first.

## Fix

It says so now.

## Cost

None.

## Tests

No new one, since only the runbook's words have changed. `TestRunbookBackUpAndRestore` has always emptied the directory first.
