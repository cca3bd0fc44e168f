# N162: An empty replica keeps an obsolete group's ID

## How it showed

An internal review of the fix for [N102](N102-a-backup-from-before-a-rebuild-never-caught-up.md) started one replica on a backup from before a rebuild, one empty, and then the current one. All said `formed apart`.
It emptied the backup, as the runbook said, and every gate stayed shut for the 25 s that it watched, with one current disk and two empty ones. Nothing is lost.

## Cause

The empty replica learned the old ID from the backup's answer, and keeps it though no disk has that log any more. It gives way only if most replicas hold the other log,
and starts over only after a complete round, in which an answer with another ID does not count.

## Fix

None: the bug is open, and no fix has been tried. An empty member could start over once no peer's latest answer holds its group's log. That changes the restart rule, and has to be tried in `lab/recoverymodel` first.
Restarting the empty replicas ends the wait, and the runbook now says so.

## Cost

None.

## Tests

`TestEmptyReplicasCopyTheCurrentDiskAfterOneHasHeardOfAnObsoleteOne`, which is expected to fail.
