# N1362: two clocks that are set back revive a farewell

## How it showed

It is what the fix of [J1](J1-a-farewell-let-a-backup-lose-committed-entries.md) left. A member stops cleanly, and its keeper is frozen and excused. The member commits, and then comes back on the backup of its stop.
The keeper wakes, both clocks are set back to the minute of the stop, and the member joins without the entry. It was shown on real cores, and not as processes.

## Cause

A farewell expires by ticks and by the two clocks, and none of them shows that time has passed.

## Fix

Fixed by deleting the farewell ([570](../decisions/570-joining-on-a-fresh-entry.md)). It could not be mended, since the two see exactly what they would after a quick clean restart.

## Tests

`TestABackupWaitsThoughEveryClockIsSetBack` in `internal/raft/core`.
