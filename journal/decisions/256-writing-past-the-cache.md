# 256: Should bulk writes go through the kernel's cache?

**This still holds.**

## The problem

Nearly all that a node writes is never read again, or only once. Yet each page of it took a page of free memory, which a virtual machine may first have to get from its host.
A profile of [the national rush hour](244-what-stalls-the-national-rush-hour.md) found half a core there during its burst, and the log took such pages while taps waited.

## Options

| | |
| --- | --- |
| Evict each piece after its sync, as snapshots did | The pages are still taken. The log also needed three devices to keep the kernel from reading a page, or rewriting a large one ([186](186-reusing-log-segments.md)) |
| **`O_DIRECT`, through a second descriptor** | Chosen. Whole pages pass the cache by, and the ends of a write go through it. Where the system refuses, all of it does |
| The same for everything | Not built. A follower's history and indexes, and a base node's receipts, get many small reads while they are new, so they stay cached |

It covers the logs, blobs, snapshots, checkpoints, the archive and backups. The log keeps the used part of its last page, and writes whole pages. No format changed, and no sync went.

## Figures

`kestrel-lab bench --accounts 200000 --gates 100 --rate 50000 --duration 20s --block-time 200ms --keep`, on 16 cores, in this order. The cache is `fincore` of one node's files afterwards.
Old is 3ea9b2c2. New also has [a base log that appends](257-where-a-payments-bytes-go.md), which accounts for the bytes, and other work that writes nothing.

| | Seed | Cached MB: a replica | a base node | Bytes a payment: base nodes | all | p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| new | 11 | 5 | 21 | 631 | 2,037 | 7.7, 149 |
| old | 11 | 148 | 146 | 1,033 | 2,446 | 6.1, 2,877 |
| new | 12 | 5 | 21 | 630 | 2,082 | 5.1, 24 |
| old | 12 | 148 | 146 | 1,033 | 2,499 | 4.1, 16 |

So short a run reuses no segment, and overstates the zeros: the national run should lose about 230 bytes, and not 400.

**The waits show nothing.** Builds and tests shared the disk, with a load average over 400. The p50 was worse both times, and we do not know whether this change did that.
An earlier run of the new code, on those crowded cores, was not `ok`: its generator fell 31 s behind, and it was stopped.

The log alone is no slower. `BenchmarkWrite/10000/reused` of `internal/raft/wal` ran six times, old and new at the same moment, and wrote the same bytes.

| µs a synced batch | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| old | 442 | 13,553 | 569 | 388 | 682 | 481 |
| new | 392 | 6,951 | 542 | 300 | 357 | 416 |

## What it costs

- A replica reads each batch from its disk as it becomes final, and the leader once more to post it: 9 MB/s each at 100,000 a second.
- The first look at a page of passages is a read of the disk, as it was after a restart.
- Blocks that a node serves from its archive come from the disk.
