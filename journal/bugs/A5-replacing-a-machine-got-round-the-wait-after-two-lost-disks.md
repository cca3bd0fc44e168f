# A5: Replacing a machine got round the wait after two lost disks

## How it showed

The review of c93af6f found it.

Two base machines of three were lost while the third was cut off. One came back empty at its address, and the other was
replaced with `kestrel members replace`. The command succeeded, nobody vouched, and the stale survivor replaced final blocks.

## Cause

An empty member waits for a vouch when most disks are empty. `replace` excuses the dead member, and an excused member was
counted as neither empty nor full, so one empty disk of three was no majority.

There was a second way round. The wait did not apply when the best log had only the group's first entry. A survivor that had been
cut off since the chain was made therefore started it again from genesis.

## Fix

A disk counts as lost unless its member has answered that it holds a log. The first entry is no exception any more, and is not copied before the vouch.

## Cost

With one disk empty and another member gone, `replace` says to try again until someone vouches for the survivor, even if that is current.
The same holds for a new chain of which only a minority of nodes was given its first directory.

## Tests

`TestReplacingOneOfTwoLostBaseMachinesStillNeedsAVouch` on real processes. `TestAnExcusedMembersDiskCountsAsLost` and
`TestAnEmptyMajorityCopiesNoFirstEntryUnasked` on the rule.
