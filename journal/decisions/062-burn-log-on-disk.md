# 062: How is the burn log kept on disk?

**This still holds.**

## The problem

Base nodes and followers held every burn and the whole tree over them in memory, about 140 bytes a burn for ever. Five million top-ups and
withdrawals took a follower's heap from 166 to 1,223 MiB. The log has to move to disk, take 100,000 burns a block, and prove 65,000 a block in any size that it has had.

## The options

Storing every level of the tree makes a proof some twenty reads. Storing only the burns makes it a pass over the log. Between them is storing every
h-th level and hashing the rest again, as the tiles of transparency logs do. In `internal/burnlog` h is one constant, so the rivals are the commit
"burnlog: appending does not fill the cache" with `tileHeight` and `tierCount` changed. Each had a cache of 4,096 tiles for each stored level.
This is one run of `go test ./internal/burnlog -bench . -cpu 1`, on a busy Xeon, with 4 million burns in the page cache.

| Levels stored | Disk for the tree, a burn | Appending 100,000 | A proof, in order | A proof, at random |
| --- | --- | --- | --- | --- |
| All but the leaves | 36 bytes | 51 ms | 5.0 µs | 20.9 µs |
| Every second | 12 | 58 | 3.6 | 14.4 |
| Every third | 5 | 58 | 3.4 | 15.3 |
| **Every fourth** | 2.4 | 69 (44 and 57 in other runs) | 3.1 | 17.8 |

The last three differ by about as much as two runs of one do, so we took the one with the fewest files and the least disk. On a cold disk it also makes the fewest reads.
A key-value store was not tried: the records have fixed sizes and dense numbers, and never change.

Over half of a proof in order was hashing the tree's right edge, which all proofs in one size share. Remembering it brought 3.1 µs down to 1.2.

## Torn tails

Pebble's file interface, which our simulated disks implement, cannot truncate. So one small file, replaced atomically, says how many burns were synced and what their root is.
Whatever lies beyond is never read. Every record has a checksum that covers its place, which catches rot and misdirected writes where the root does not reach.

## What it costs

`BenchmarkMillionExits` has a follower serve a million claims on 8 cores. Old and new ran in turn, three times, on a machine with a load of about 50:

| | In memory | On disk |
| --- | --- | --- |
| In the order of the log | 2.2, 3.7, 3.1 s | 2.3, 2.4, 3.1 s |
| Shuffled | 2.7, 4.1, 3.8 s | 4.2, 4.3, 6.4 s |

Claims that follow their exits come roughly in order, and cost what they did. Claims scattered over a million burns cost about half as much again.

## A wrong guess

At first the incomplete tile at the end went into the cache like any other. Every append reads it, so a node that proved nothing still gained 2.4 KB a block
for two thousand blocks. That was bounded, but the follower's heap test saw it. It has a slot of its own now.
