# N258: a base node that woke after a vouch served the abandoned chain

## How it showed

An internal review of the operator's tools froze a base node, excused it, and vouched for a survivor that lacked 35 blocks. When it woke it said that it was ready, gave the abandoned tip, and never caught up.

## Cause

The logs parted below its commit index. Raft assumes that they cannot, and answers such an append as if the two matched.

## Fix

A member compares each append of a current leader with its own committed entries. If they differ a base node halts, with its disk as it was, and a sequencer replica sets its log aside.
The runbook says to move a lost machine's data aside before it runs again.

## Cost

This needs the group to have the higher term, which [N311](N311-a-lost-history-outranked-the-group.md) sees to. Between the leader's first heartbeat and its first append, a read could still get the old tip, until [N313](N313-an-old-disk-serves-abandoned-blocks.md) was fixed.

## Tests

`TestABaseNodeThatWakesAfterAVouchDoesNotServeTheAbandonedChain` on real processes. The random histories in `internal/raft/core` fail if a member ever halts so.
