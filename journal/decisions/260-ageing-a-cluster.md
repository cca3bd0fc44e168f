# How is a cluster aged by a million blocks in half an hour?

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
