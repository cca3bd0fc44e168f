# N1207: a vouch took effect before its fence was noted

## How it showed

An internal review found it by reading. It was not shown on real processes.

## Cause

The note was written after the vouch, so a crash or a full disk in between let the group go on with no fence.

## Fix

The note comes first, and is taken back if the vouch is refused.

## Tests

`TestAVouchIsTakenOnlyOnceACrashWouldLeaveTheFenceDue`.
