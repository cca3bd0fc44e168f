# N122: The safeguards of a regrouping did not work

## How it showed

An internal review of the fix for [D4](D4-the-way-out-of-a-wait-for-a-dead-member-misled.md) saw the first two, and suspected the others.

- The runbook said to look at the height of a disk of the old group before emptying it. One with 248 blocks showed 0.
- The runbook's vouch switched off the refusal of a half-refilled disk.
- A stolen machine that kept answering made `--regroup` refuse.
- If the survivor lacked old blocks, no node became ready, and the runbook said to wait for that.

## Cause

A node replays its log only after its poll. A vouch dropped the minimum, and with it the mark of a lost disk. The command asked retired machines too. The old blocks were on no running disk.

## Fix

`status` and `members list` show `unknown` for a base node that is polling, and the runbook says how to have it replay alone. A disk that is vouched for keeps its mark until there is a leader.
`--regroup` ignores retired machines. The runbook says how to give the group a backup's archive. Without one those blocks are lost: the chain grows, and its nodes are never ready.

## Cost

To regroup from a half-refilled disk, for want of any other, an administrator has to delete its mark by hand. `--regroup` no longer says that a retired machine still runs.
In JSON the height of a polling node is still the one that it has applied.

## Tests

`TestRunbookADiskOfTheOldGroupIsNewerThanTheSurvivor`, `TestRunbookARegroupingBesideRetiredMachinesKeepsEveryPayment` and `TestRunbookASurvivorLacksOldBlocksThatABackupHas` on real processes.
`TestOnlyAWholeDiskOfAGroupThatIsMostlyRetiredRegroups` has the disk that was vouched for, and `TestAHalfRefilledDiskRegroupsOnceItsMarkIsDeleted` the way round that.
