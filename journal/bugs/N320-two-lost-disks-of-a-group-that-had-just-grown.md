# N320: a group that had just grown to three went on from two lost disks without a vouch

## How it showed

The random histories of an attempt at [D3](D3-one-dead-member-and-one-restart-stop-a-group.md) found it, at seed 574 of a group of three with a disaster. No excuse had a part in it.
A group of two added a third member, as `replace` does. One of the two held that entry, and had not heard that it was committed. The other two committed more, and both lost their disks.
They elected the survivor unasked, and a committed entry was replaced.

## Cause

Lost disks were counted among the newest membership known to be committed. That was the group of two, of which one disk is no majority.

## Fix

They are counted among every membership that was proposed after it as well, in the poll and in a re-poll.

## Cost

If the addition had not been committed, one lost disk of two and the newcomer's empty one now need a vouch, as they would have a moment later.

## Tests

`TestTwoLostDisksOfAGroupThatHasJustGrownToThreeNeedAVouch`, in `internal/raft/core`.
