# How is a cluster aged by a million blocks in half an hour?

**This still holds.**

## The problem

Retention had been tried on one segment ([196](196-moving-old-blocks-away.md)). Nothing had run pruning, new keys, new machines and reorgs together, or for long enough to show a slow leak.

## Who checks

| | |
| --- | --- |
| A workload for bench, with a director | Rows are signed beforehand and timed by the clock, and the audit holds every row and header. Its fast-forward waits for each node at each block. Not built |
| **A closed loop, with a witness that forgets** | Chosen. It shares bench's checker of blocks |

Nobody runs short of money, so every request must take effect exactly once, in any order and through any rebase. That leaves no exception to P7, and no verdict that depends on timing.
What it gives up is declines, which `chaos` has.

## Making blocks quickly

Each row is one run of 8 s on four cores that were shared with other work, so only the large steps mean anything.

| | Blocks a second | Processor time of the nodes, for a block |
| --- | --- | --- |
| A call for each block, and two threads in each node | 134 | 22 ms |
| One thread in each node | 212 | 13 ms |
| That, with one-block reorgs that lengthen the chain by 8, as `hostile` does | 62 | 20 ms |
| **One thread, and 16 blocks in a call** | 387 | 6.5 ms |

We had guessed that signatures would set the pace. They were 5% of the first profile, and system calls 42%: ten processes woke each other for every block.
So `Hurry` can now propose a run of blocks together. They are the same commands in the log, and no format changed. Why reorgs were so slow was not looked into.

## What it found

Listing the readers of pruned data, to know what the drill should ask, found [N890](../bugs/N890-an-operator-could-not-return-after-longer-than-keep.md) and [N891](../bugs/N891-one-pruned-receipt-stopped-a-watch.md).

A follower prunes only what is old by the clock too, so the first long run would never have seen one prune. Its `--keep` is now a millisecond for each block.

The long run's logs showed [N892](../bugs/N892-the-scrub-called-pruned-receipts-damaged.md).

## The million

**Its first run failed: four of its twelve limits on growth were missed.** Every promise about money held.
That was `kestrel-lab drill years` on `baafc57d` with the drill and the fixes of N890 and N891. It took 56 minutes on two to four shared cores, with the nodes' files in memory.

There were 1,000,055 blocks under load, 928,890 of them on demand, with 3,841 reorgs, two changes of key and ten new machines. All 9,926,114 requests took effect once, and none of 122,856 repeats did.
`kestrel replay` checked the chain through 933 archived segments in 287 s. With those and the operator gone, the rider of block 0 got all her money, and the oldest burn was paid.

| Peak MiB of any node, by tenth | Limit | |
| --- | --- | --- |
| A base node's live heap | 165 | 87 95 101 116 121 118 137 145 156 **170** |
| its resident memory | 384 | 196 229 249 256 320 324 327 **392** 375 366 |
| its disk | 168 | 114 119 123 123 123 142 123 123 123 123 |
| A replica's live heap | 276 | 118 188 197 218 222 221 202 218 245 244 |
| its resident memory | 582 | 291 418 430 478 500 476 498 470 489 543 |
| its disk | 273 | 116 145 169 199 219 238 262 **286 327 330** |
| A follower's live heap | 117 | 36 36 77 36 35 36 36 84 79 37 |
| its resident memory | 252 | 99 100 200 102 100 101 99 204 203 108 |
| its disk | 353 | 92 168 253 292 131 205 294 **421 399** 237 |

A gateway stayed at 100 MiB live and 135 resident. Beside those disks, a base node kept 488 MiB of headers, 2.5 of burns and 2.7 of index, and a follower 32 of where blocks were and 3 of burns.

![Live heap](../runs/plots/years-heap.svg)
![Disk](../runs/plots/years-disk.svg)

- **A replica's disk** grew by its table of the last 22 Mi attempts ([187](187-what-a-replica-keeps-of-a-payment.md)), which 10 million fares do not fill. We had assumed that the first half fills everything.
  `61ab285d` then had the drill set 20 bytes a fare aside. **That eased a test which the system had failed, and it was reverted.** The table counts in full.
- **A base node's memory** steps up when it is refilled, and stays there. The one that ran from the genesis was level at about 80 MiB from block 200,000 to 690,000.
  Those refilled at 77,000, 385,000 and 692,000 settled at about 95, 108 and 138. So it rose with the age at the refill, which P10 forbids unless it has a bound.
  The index's two memtables of up to 32 MiB would fit. No profile was taken, so this is unexplained.
- **A follower's disk** passed its limit only while an emptied one read the whole chain, and fell to 89 MiB afterwards. It deletes files only after a checkpoint, every 30 s, which is the likely cause.

No limit was changed. [300](300-what-a-refill-leaves-behind.md) has the causes, their fixes and the next run.

An emptied base node was whole after 41, 299 and 444 s at those three ages, and a follower after 82 and 209 s. A replica took under 3 s at any age.
