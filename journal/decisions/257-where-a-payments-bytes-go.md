# 257: Where do a payment's bytes go, and how few could they be?

**This is a record of its time.** Its figures are not those of today's code.

The target is 1,500 for all ten nodes. With 30 million accounts at 100,000 taps a second, 3ea9b2c2 wrote 2,700: replicas 1,236, base nodes 990 and followers 474.
The bench divides by the payments that took effect. A tenth of the taps were declined, and are logged and posted all the same. So that is 2,430 a tap, and the target is 1,350. **It is missed.**

## The account

It was taken once, 21.7 million taps into that run. Each total is `write_bytes` of one process. The parts are from the sizes and numbers of its files, and the snapshots in its log. Those with a star are arithmetic, or what is left over.

| Bytes a tap | Replica, ×3 | Base node, ×3 | Follower, ×2 | All |
| --- | --- | --- | --- | --- |
| The log | 98 | 95 | | 579 |
| The batch: blobs with attempts and passages, archive, history | 123 | 84 | 65 | 751 |
| Receipts, indexes | | 11 | 55* | 143 |
| Snapshots, checkpoints | 104 | 44 | 60* | 564 |
| Zeros in new segments | 25* | 70* | | 285 |
| The page that each sync writes again | 30* | | | 90 |
| **Measured** | 380 | 304 | 180 | 2,412 |

The archive and the receipts trail by 40 blocks or more, so they end higher. The first two rows are 1,330 by themselves: **no design in which six nodes write both a log and a batch can meet the target.**

## What was removed

**A base node's zeros.** [192](192-writing-a-block-once.md) took reuse to have ended them. But a large state's snapshots are 40 segments apart, and only 24 were kept, and none is reused before the second snapshot.
Zeros take a sync from 0.32 ms to 0.12, and no tap waits for this log. So it now appends. A segment then grows to 64 MiB, and 24 of those cover the distance. [256](256-writing-past-the-cache.md) has the runs.

## What is left

None of these was built, so each gain is arithmetic, for all nodes.

| | Gain | What stands in the way |
| --- | --- | --- |
| A replica's snapshot has only the accounts and keys that changed, over a whole state in blobs | 180 | Nothing but the work, so it should be next. It would also spare the final state a copy of every page at each snapshot, and a restart most of its log. The layers need files of their own, or they pin the batches' |
| A replica's blobs point into its log for their signatures | 180 | Segments would live until finality, and each read of a batch would gather from some 56 entries |
| The archive points into the base log | 280 | A block is chosen from the mempool after its batches are logged. Pruning, backups and repair would all need bodies in pieces |
| A follower's checkpoint by work done, in place of every 30 s | little here | It lengthens a restart at low rates. Yet there the checkpoint is most of what a follower writes: 400 MB a minute is 1,900 bytes a payment at 3,500 a second |
| A batch of the log begins on a page | 45 | A new format, and a larger log |
| The indexes flush four times as many pairs | 30 | 50 MB of memory |
| A replica's zeros | 75 | They end once it has its 19 segments, and taps wait for this log |

Together that is some 790 off about 2,200, which still misses. Syncing 512-byte sectors would take 80 off the count. But the disk's own sectors have 4,096, so it would write as much as before.

**The bench flatters snapshots.** Its accounts are in the genesis, and most have never paid, so each takes 6 bytes. One that a deposit opened has its key in every snapshot, and one that has paid takes 20 more.

A base node still holds its 40 recent blocks in memory, for the reason in 192. A follower's 80 bytes of disk a fare include its copy of the block, of which 24 are beside it ([197](197-what-a-follower-keeps-of-a-payment.md)), against a target of 30.
