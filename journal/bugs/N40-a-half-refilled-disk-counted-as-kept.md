# N40: A disk that had got part of its log back counted as one that was kept

## How it showed

An internal review of the fixes to the restart rule found it. Members 1 and 2 committed a command while member 3 was cut off. Member 2 lost its disk, and had been sent
only the start of the log again when member 1 lost its own. Nobody vouched, and the group went on from member 3, without the command.

## Cause

The base chain waits for a vouch when most disks are lost, and a disk counted as lost only while it was empty. One entry made it a kept disk to its peers, and after a restart to its own member too.

## Fix

A member that starts with an empty disk is *refilling* until its log has reached its minimum log position, or it is vouched for. It says so in its answers, and its disk counts as lost until then.
The file `raft-refilling` carries that across a restart. It is made before the first write, and removed after the last. The sequencer's group goes on by itself after lost disks, and so marks nothing.

## Cost

The base chain waits for a vouch in one more case: a second disk is lost or excused while the first is being refilled. An answer to a poll is one byte longer, within version 3 of the peers' messages, which has not been released.
A refill has three more syncs. Other files are unchanged, and a directory without the new one is read as before.

## Tests

`TestADiskThatIsHalfRefilledCountsAsLost` and `TestADiskThatIsHalfRefilledCountsAsLostAfterARestart` on the core, and `TestPartOfALogIsNeverFoundWithoutItsMark` on the files.
The exhaustive model never has most disks bad, so it cannot show this. Random histories with disks lost one after another did not find it either, in 1,200 tries.
