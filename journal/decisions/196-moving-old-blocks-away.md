# How do old blocks leave a base node?

**This still holds.**

## The problem

A base node kept 104 bytes of each fare for ever, which is 11 TB a year at 300 million fares a day.

## The design

A segment of 1,024 blocks is written to every archive as one file, read back past the kernel's cache, and compared with the node's headers. Then the node marks the segment as pruned, and deletes its bodies.
It keeps the headers, at 512 bytes a block or 8 GB a year, so that an archive need be trusted for nothing. The segment's receipts become a hole in their file.

**The file is not the node's own segment.** That has the offsets of one node, and orphans. Encodings in order of height are the same on every node, so three nodes share two copies and do not make six.
The name has the last block's hash, so a chain that has gone back to a backup cannot write over the history that it lost.

**Who reads the archive?**

| | |
| --- | --- |
| Each reader is given a directory: `replay`, `exit --replay`, followers, peers | A new follower replays from the genesis, and is not the base chain's machine. Nor is a rider's. Not built |
| **Base nodes read it back, and serve the block as before** | Chosen. No reader changed. A node says `pruned` only if it has no sound copy, and the client then asks each other node |

A read is of a whole block, since only that can be checked. So there is one at a time, outside any caller's turn, and 128 MiB are held for the pieces that follow. A crowd can slow the reading of pruned blocks, but holds no turn while it does.

**A start never needs an archive.** The first design went only by age. But an idle chain's snapshot can be weeks old, and names blocks, so nothing is pruned above a durable snapshot.
The test then found a second case: the index had never been flushed, and a restored node wanted pruned blocks to make it again. It is now flushed first.

The scrub goes on over pruned blocks, in every archive, and writes a damaged file again from the others.

## Not done

- Object storage. A segment is one immutable file that is read by ranges, so it would fit. It came with [261](261-an-archive-in-a-bucket.md).
- Two file systems on one machine or one server count as independent. A node cannot tell.
- With every archive gone, an emptied node serves exits and claims but never becomes ready, and no follower can be made anew.
- Nothing was measured at a high rate, or over many segments.
