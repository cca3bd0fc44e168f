# N1585: a replica deleted files that its own snapshot had yet to read

The simulation found it, at seed 52007853. A sequencer replica on an old disk began a snapshot during a rebase, and stopped with `already pruned` as it saved that. No data was lost.

## Cause

Raft pruned as soon as the machine had passed the newest snapshot, which can be one that the leader has just sent. A snapshot of its own that is still being saved may read files that only the one before names.

## Fix

Nothing is pruned while a snapshot is being saved. The seed passes.

## Test

`TestNothingIsPrunedWhileASnapshotIsBeingSaved`.
