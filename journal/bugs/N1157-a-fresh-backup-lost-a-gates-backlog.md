# N1157: a fresh backup lost a gate's backlog

## How it showed

An internal review of the gate's fixes found it on real processes. A gate that had been away for 25 hours handed in its journal. A backup from just before was restored, and those taps were gone.

## Cause

A gate counted its 25 hours from the tap.

## Fix

It counts them from when the office had it. A segment stays for up to an hour longer.

## Tests

`TestABacklogIsKeptForADayAfterItIsHandedIn`. `TestAJournalIsDeletedOnlyOnceTheOfficeHasIt` demanded the deletion at once. It now demands that the segment is kept then, and deleted a day later.
