# How is a running base node backed up?

**This still holds.**

## The problem

The runbook stopped a node for as long as `tar` took, which is hours for an old chain, and the group had no spare member meanwhile. A plain copy of a running node is wrong in two ways.
If the store is copied first, a newer snapshot counts on blocks that the copy lacks. If it is copied last, it has fixed blocks that the log does not lead to, and a chain that goes on from it halts.

## Options

| | |
| --- | --- |
| The node streams itself to an administrator | It must pin Raft's files for hours, and needs a new call and its limits. Not built |
| Hard links | Only on the same disk, and Raft shrinks and reuses its files in place. Not built |
| **Another process copies in an order that is safe, and checks the result** | Chosen. The node takes no part, so it works on a stopped one too |

The order is the store, for the bulk, and then the snapshot, what the store has gained, and the log. Within the store, whatever vouches for a file is copied before it.
The copy's log is then opened and its snapshot verified, as at a start. If the node has replaced its snapshot meanwhile the two do not join, and the last three steps are done again.

The note of verified blocks is left out, which costs only time. The index is copied without Pebble's help. If a compaction spoils that copy, the restored node makes it again, and serves meanwhile.
The archive's checksums are not read: the node's scrub does that, before and after.
