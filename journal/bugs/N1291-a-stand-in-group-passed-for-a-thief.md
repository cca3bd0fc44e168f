# N1291: a stand-in group passed for a thief

## How it showed

An internal review of a fix for [S11](S11-records-lost-with-nothing-lost.md) showed it on real processes, 2 of 2. The replicas froze, and the administrator rebuilt the sequencer elsewhere. That group admitted a fare, and died before posting it.
The first thawed, said `not_found` of the fare, and opened a second gate. No release had this.

## Cause

The fix took any batch for a thief's, and no loss, if the group's own processes had kept running.

## Fix

It was undone ([decision 385](../decisions/385-a-thief-or-lost-disks.md)). The cost is that S11 stays open.

## Test

`TestAGroupThatThawsOpensNoSecondGateForItsStandInsFare`.
