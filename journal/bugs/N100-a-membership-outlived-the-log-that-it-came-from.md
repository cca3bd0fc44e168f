# N100: A membership outlived the log that it came from

## How it showed

An internal review of the operator's tools replaced `sequencer:1` by `sequencer:3`, and then rebuilt the sequencer one replica after another, with one on a backup from before that.
Raft counted the backup's members, the retired one among them, and every replica reported the newer ones. `replace` said that it had worked and changed nothing, and one failure shut every gate.

## Cause

The restart rule kept the newest membership that any peer had reported, and preferred it to the log's. A re-poll or a vouch can give up the log that held it. Restarts did not help, since the peers handed it back.

## Fix

A member that has recovered goes by its own log alone. One that stays below its minimum, as a machine outside the group does, drops a membership that the best disk of a complete re-poll lacks.
The group is then `degraded`, says that a retired node is a member, and `replace` mends it. This holds for base nodes after a vouch too.

## Cost

A member that has just recovered may show an older membership until it has applied its log, as one that lags always did. No format changed.

## Tests

`TestAMembershipDoesNotOutliveTheLogThatARepollGivesUp` and `TestAMembershipDoesNotOutliveTheLogThatAVouchGivesUp`. `TestRandomRebuilds` now changes members between rebuilds, and must be able to add every machine at the end.
That alone did not show the bug, so `TestRandomRebuildsAfterReplacements` adds new machines, backups and appends that arrive in pieces. Without this fix and those of N101 and N103, 58 of its 90 seeds fail.
