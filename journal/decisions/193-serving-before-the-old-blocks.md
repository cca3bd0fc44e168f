# How does an emptied base node serve before it has the old blocks?

**This still holds.**

## The problem

With a snapshot alone a node voted, and took batches, exits and claims. But it would not *list* a rider's burn, so no exit could be finished through it.
The list needed the index to have seen every payout, the index reads blocks from the first, and blocks are fetched from the last. On a year's chain that is hours (D14).

## Options

| | |
| --- | --- |
| Copy a peer's index | It grows with the chain too, is checked against nothing, and needs a new call. Not built |
| Let the index begin at the snapshot, and fill in below | A new format, and a second cursor in every lookup. Not built |
| **Ask the nullifiers** | Chosen |

The index lists burns from the burn log, whatever blocks it has. All that it lacks is to strike out the paid ones, and the snapshot's nullifiers say which those are. So a page is filtered as it is read.
If paid burns have filled a page, the node says `unavailable`, since an exit counts on a full one. No format changed, and this holds at level 1 too.

Two searches also cost a read for each block of the chain before anything was fetched: for the archive's newest block, and for the number that are missing. The first now goes by the list of segments, and the second by their indexes.

## What still takes longer on an old chain

- The burn log comes first, so the time grows with the accounts and with the burns so far, at 85 bytes each. It does not grow with fares or blocks.
- Until the old blocks have come, these are `unavailable`: old blocks, receipts and payouts, requests older than 64 blocks, and a forced request of an account that has forced one before.
- *Ready* still means whole, since it is the sign that the next disk can be emptied. A load balancer that goes by it sends the node nobody until then.

## Figures

`go test ./internal/base -v -run MeasureRefill -refill-blocks 2000`: three nodes in one process, blocks of 16 KiB, 101 burns, on six shared cores. A node is emptied, and timed until it proves an exit.

| Median (range) of 11 runs | 2,000 blocks | 20,000 blocks |
| --- | --- | --- |
| It serves | 286 ms (93 to 693) | 255 ms (113 to 462) |
| It is ready, which is when it used to serve | 1.2 s (1.1 to 2.7) | 9.3 s (6.2 to 10.9) |

A first measurement gave medians of 279 and 380 ms, which is 36% more. Its five runs for each age were all at one height, so each age had its own length of log to replay after the snapshot.
The runs above are spread over two intervals between snapshots. The first five of them shared their cores with a compiler.
