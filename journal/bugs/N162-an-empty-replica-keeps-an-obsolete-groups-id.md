# N162: An empty replica kept an obsolete group's ID

## How it showed

An internal review of the fix for [N102](N102-a-backup-from-before-a-rebuild-never-caught-up.md) started one replica on a backup from before a rebuild, one empty, and then the current one. All said `formed apart`.
It emptied the backup, as the runbook said, and every gate stayed shut for the 25 s that it watched, with one current disk and two empty ones. Nothing is lost.

## Cause

The empty replica learned the old ID from the backup's answer, and kept it though no disk had that log any more. It gave way only if most replicas held the other log,
and started over only after a complete round, in which an answer with another ID does not count.

## Fix

A member keeps track of which peers' latest answers hold its group's log. If it has no log itself, none of those is left, and a peer holds the log of another group, it starts over.
It asks those who have answered again once in an election timeout, so it notices a disk that was emptied. To excuse a peer takes it off that list. Base nodes never do this.

That is the step which a restart of the empty member takes, and the rule has to be safe under a restart at any moment. `lab/recoverymodel` has one group only, so it cannot show this case, and was not changed.

## Cost

None was seen. With one disk of each group, the replicas still wait for a person.

## Tests

`TestEmptyReplicasCopyTheCurrentDiskAfterOneHasHeardOfAnObsoleteOne` on real processes, and `TestAnEmptyMemberForgetsAGroupThatNoDiskHolds` on the core.
