# Why did refilled nodes grow with the chain's age?

**This still holds.**

## The problem

[The first million blocks](260-ageing-a-cluster.md#the-million) missed four of twelve limits on growth. One was a replica's table of attempts, which [296](296-which-attempts-a-replica-keeps.md) removed.
The others followed refills: a base node's heap and resident memory, and a follower's disk.

## A base node

Heap profiles of `drill years --scale 0.15` had 8 MB of Pebble's in the node that was refilled at block 58,000, and 0.8 in one that had run from the genesis.
A refilled node indexes the whole chain at once. Each block wrote the record of how far the index had got. Pebble keeps every version until a flush, doubles its memtables to hold them, and never shrinks them.

| | |
| --- | --- |
| **Write no record for a block that changes nothing.** The next flush writes one | Chosen |
| Flush every 1,024 blocks | Not built. By arithmetic, a year of a small chain would then be compacted a thousand times in a refill, and not five |
| Open the index again once it has caught up | Not built. It would give the memory back, and leave the peak as it is |

**That only halves it.** Nodes refilled at 77,000, 385,000 and 692,000 blocks had 4, 16 and 32 MB of memtables, for the deposits and claims themselves. The bound is two of 32 MiB, within the index's cache.

## A follower

Entry 260 guessed at the 30 s between checkpoints. The code showed three causes, and that was not the largest. They were fixed together, so the sizes are arithmetic.

| It held | In that run | Now |
| --- | --- | --- |
| The pruned part of its oldest segment | up to 256 MiB | A checkpoint punches it out. Smaller segments would have been a million files a year for a national network |
| All that it pruned between two checkpoints | about 100 MiB in a replay | A checkpoint is also due when that is an eighth of what it keeps |
| A provisional history, for as long as the refill took | about 60 MiB | That is pruned too |

## The million again

`kestrel-lab drill years` ran on `c34f8c66`, with the nodes' files in memory. On cores at a load average of 200 it made 125 blocks a second.
From block 290,000 it had a raised priority, and made 450 on 3.3 cores. It judges growth, and not speed.

**It failed again, on one limit of twelve, by 8 MiB.** Every promise about money held for 9,924,822 requests, through 3,840 reorgs, and the rider of block 0 got all her money. It took 68 minutes.

| Peak MiB of any node | First half | Second half | Limit |
| --- | --- | --- | --- |
| A base node's live heap | 120 | 133 | 164 |
| its resident memory | 253 | **319** | 311 |
| its disk | 144 | 128 | 190 |
| A replica's live heap, resident memory and disk | 111, 258, 73 | 118, 272, 80 | 154, 316, 112 |
| A follower's | 87, 203, 63 | 77, 196, 80 | 127, 255, 101 |
| A gateway's | 102, 138, 0 | 101, 135, 0 | 145, 184, 32 |

The miss came while a node was refilled at block 692,000. Its profiles then had those 32 MB of memtables, and 33 MB of Raft's messages where 14 to 17 is usual.
So the memtables must stop following the chain's age altogether, as they would if a refill flushed them while they are small.

They are now flushed every 16,384 blocks. With a request in every eighth of 262,144 blocks, they end at no more than 1 MiB, where they reached 4. The million has not been run since.
