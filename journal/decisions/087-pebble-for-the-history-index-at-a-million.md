# 087: Could Pebble replace the follower's history index, at a million payments a second?

**This still holds.**

## The problem

The index from request IDs to receipts is a log-structured merge tree of our own, some 630 lines, in a program that links Pebble anyway. [024](024-follower-history-index.md) chose it
at 30,000 payments a second, before Pebble had been tuned for a base node's index, and without trying ingestion. A follower must now sustain 300,000, and the aim is a million.

## The options

- **Runs**, as they are. They are written at a quarter of full speed, to leave the disk to others.
- **Pebble with batches**, each block sorted first. It has no write-ahead log and no compression, row blocks, and the deep level 0 of a base node's index.
- **Pebble with ingestion**: each block is written as a table, which bypasses the memtable.

Each indexed the same 90 million payments, flat out, with a flush every 15 blocks. Merges and compactions that were still due at the end are counted.
Each ran once, on a shared machine of 32 cores with a load average of 29 to 67. So CPU and bytes are the figures to trust, and rates and waits are rough. Lookups came from the page cache.

| Blocks of 600,000 (300,000/s) | CPU µs a payment | Bytes written a payment | Peak MiB | Adding a block, median / longest, ms | A lookup, µs | Million a second |
| --- | --- | --- | --- | --- | --- | --- |
| **Runs** | **0.60** | **72** | 223 | **76** / 2,060 | **6** | 0.91 |
| Pebble, batches | 2.40 | 132 | 370 | 243 / 10,182 | 151 | 0.85 |
| Pebble, ingestion | 1.97 | 128 | **80** | 196 / **420** | 45 | 0.81 |
| Runs without their rests | 0.32 | 61 | 201 | 46 / 178 | 11 | 9.2 |

| Blocks of 2,000,000 (1,000,000/s) | CPU µs a payment | Bytes written a payment | Peak MiB | Adding a block, median / longest, ms | A lookup, µs | Million a second |
| --- | --- | --- | --- | --- | --- | --- |
| **Runs** | **0.36** | **45** | 419 | **283** / 2,664 | **11** | 1.8 |
| Pebble, batches | 2.08 | 108 | 1,018 | 651 / 1,404 | 63 | 1.1 |
| Pebble, ingestion | 1.18 | 87 | **197** | 561 / **901** | 103 | 1.6 |
| Runs without their rests | 0.27 | 50 | 264 | 182 / 702 | 7 | 8.0 |

The rivals are in the commit "history/index: Pebble as a rival again, with sorted batches and with ingested tables", and "history/index: the runs stay, and their rivals go" removed them:
`CGO_ENABLED=0 go test ./internal/follower/history/index -run none -bench Rivals/NAME -benchtime 1x -rival-blocks 150 -rival-per-block 600000`, where NAME is `runs`, `batch` or `ingest`.
The last row of each table has `disk.FullSpeed` in `writeRun`, and ran when the machine was quietest.

## The decision

The runs stay. Pebble would do at 300,000 a second, and ingestion is a closer rival than 024 knew: it needs less than half the memory, and its longest wait was shorter.
But it takes three times the CPU, nearly twice the writes, and seven to nine times as long for a lookup. Queries wait while a block is added, and it doubles that wait.
Its cost also grew faster with the index: over the first 30 million payments it was 0.74 µs, against 0.40 for the runs.
At a million a second it would take 1.2 cores after only 90 seconds of traffic, with little speed to spare. Pebble had no Bloom filters here, which might have shortened its lookups, for more CPU and memory.

What limits the runs is their own throttle. With it they managed 0.9 to 1.8 million a second and stalled for over 2 s at worst, and without it 8 to 9 million.
So a follower at a million a second should stop resting when flushes fall behind. That was left as it is.
