# 312: What is left in the rush hour's tail, once it has cores to spare?

**This is a record of its time.** Its figures are not those of today's code.

**The disk.** The burst that [274](274-the-rush-hour-without-its-stalls.md) missed now passes, and the whole run misses in spells when this machine's one virtual disk is slow.
The changes are in [280](280-how-near-the-edge-is-to-its-floor.md), [286](286-what-stops-the-rush-hours-rows.md) and [299](299-bytes-disks-and-restarts.md), with what each gains alone.

## The runs

These are all the full-size runs of that code on a virtual 32-core EPYC with IFMA. Each was `ok`, with level lags. They were not made in turn with older code.

| Case | Commit, seed | p50, ms | p99 | Worst 5 s | Longest | Sent late by, p99 | Servers, µs: whole run; steady | Generator | Written, bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30M at 100,000/s, from 274 | 8e4ca261, 4 | 5.7 | 45 | 111 | 185 | 11 | 141 | 45 | 2,503 |
| The same | 670f186a, 31 | 5.8 | **117** | 634 | 1,295 | 1.5 | 106; 89 | 37 | 2,183 |
| The same, under a profiler | 670f186a, 32 | 5.8 | **155** | 555 | 1,312 | 2.5 | 104; 92 | 36 | 2,184 |
| 4M at 250,000/s, for 180 s | b719cf37, 33 | 16.0 | **78** | 131 | 209 | 34 | 73; 69 | 30 | 1,579 |

In the first new run the burst's seconds had p99s of 17 to 52 ms, where they had up to 148. In the second none of them passed 45.

## The national run's stalls

Seed 31 had 15 bad seconds, between 93 and 131 and between 240 and 247. Seed 32's worst were between 43 and 69.
So that run also listed every thread that slept in the kernel, about 20 times a second.

- In those seconds replicas, base nodes and followers all waited in their writes together, for up to 360 ms. Some 20 cores were idle, and the host took 0.3 at most.
- The disk then took as little as 2 to 9 MB in a tenth of a second. Just before, it had taken 570 MB in a second with no wait. The nodes were asking for less than usual, about 120 MB a second.
- The kernel had at most 2 MB of dirty pages and 36 GB free, so these are not the stalls of [244](244-what-stalls-the-national-rush-hour.md).

**Why the disk slows is not known.** A bare program then wrote 200 MiB a second for 110 s, beside a small synced write every millisecond, and none of those took 40 ms.
That is too short to clear Kestrel: the run also reads past the cache and deletes files, which this file system passes on as discards.
We first guessed at the new snapshots, but the slow spell began while little was being written. Another guess, untested, is free space that deleting a build cache had left in small pieces.

All three replicas share that disk, so no majority can pass a slow one by.

## 250,000 a second

One machine carries it, and misses 50 ms. Until second 123 most seconds had a p99 of 25 to 50 ms. From then on batches become final, replicas read them back at 100 MB a second, and most seconds had 50 to 140.
Five or six cores were idle on average, and yet the generator sent 34 ms late. We infer the peak of work after each block ([245](245-taking-turns-at-each-block.md)). It was not profiled.
No rate between 100,000 and that was run on this code, so the highest within 50 ms is not known.

## One command

Figures used to be copied into the manual by hand. `make figures` now adds each run to a file, from which the table and the plot are written, and a test compares them.
The table shows every run of the newest commit, so a worse one cannot be left out by oversight. Its PostgreSQL case was tried once on crowded cores, which gave no figure. The plot has not been made yet.
