# A backup can revive its old group with a machine that was removed

This bug is open.

## How it showed

The random histories of [A13](A13-raft-disks-lost-in-turn-and-histories-with-an-administrator.md) found it. A member's backup was from when the group was members 1 and 2.
The group had since become 1 and 3, and machine 2 had been emptied and still ran. Restored, and with member 3 out of reach, member 1 went on with machine 2, without a committed entry.

## Cause

A member believes the membership on its disk if the former members that answer know no better. It takes a removed machine that has not been retired, and a second bad disk or an excuse.

## Fix

None has been tried. Waiting for every listed machine would end it, and would also make each restart wait for any machine that is listed and not yet started.
The histories give no bad disk to a machine outside the group meanwhile.

## Tests

`TestABackupDoesNotReviveAGroupWithAMachineThatWasRemoved`, in `internal/raft/core`, is expected to fail.
