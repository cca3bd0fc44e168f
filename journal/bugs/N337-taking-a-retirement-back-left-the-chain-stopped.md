# N337: the runbook's way back from retiring too many left the chain stopped

## How it showed

An internal review of the operator's tools followed it after starting the new machines, as the same paragraph says. Every base node then waited for one that was running.

## Cause

A node reads which nodes are revoked when it starts. The step restarted only the survivor.

## Fix

Only the runbook has changed: the step restarts every node that started meanwhile. A running node still never takes a revocation back.

## Cost

None.

## Tests

`TestRunbookTooManyBaseMachinesWereRetired` now starts the new machines first, and follows the new step. It cannot tell what the runbook says.
