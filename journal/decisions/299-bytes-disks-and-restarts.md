# 299: Which of the targets for bytes, disks and restarts are met?

**This is a record of its time.** Its figures are not those of today's code.

| | At `a67a205` | Target | Now | |
| --- | --- | --- | --- | --- |
| Bytes written for a payment by all ten nodes, at a high rate | 2,500-3,400 | 1,500 | 2,125 | **Missed.** Six nodes still write both a log and a batch |
| A follower's disk for a payment, beside its block | 183 | 30 | 24.5 | Met |
| A replica's memory for a payment that is not final | 178 | 60 | 49 | Met |
| A replica's restart at 30,000 a second | up to 10 s | 3 s | median 2.2, worst 2.6 | Met in three. After an unpaced load, which lengthens the log, one of seven took 3.02 ([297](297-writing-the-final-state-once.md)) |
| The same in a rebase | 31 s | 3 s | median 2.2, worst 3.4 | **Missed by one of three.** Restoring took at most 1.2 s. The rest is opening the log, and replaying the commands since the snapshot |
| An emptied base node serves again, on a chain ten times as old | grew with age | within 20% | 286 ms, and 255 | Met in [193](193-serving-before-the-old-blocks.md), and not timed again |

## All ten nodes

`kestrel-lab bench --accounts 4000000 --gates 2000 --rate 100000 --duration 45s --declined 0.1 --block-time 200ms`, in turn, on a separate 32-core EPYC without IFMA. Every run was `ok`. Old is 703e75ee, and new adds 296 to 298.

| | Seed | Bytes: all | replicas | base nodes | followers | A replica's peak, MiB | Replicas' µs | p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 2961 | 2,320 | 1,319 | 739 | 263 | 1,360 | 58.4 | 11.2, 370 |
| new | 2961 | 2,114 | 1,113 | 739 | 263 | 1,070 | 54.9 | 9.5, 126 |
| old | 2962 | 2,343 | 1,337 | 739 | 267 | 1,332 | 55.0 | 7.1, 18.0 |
| new | 2962 | 2,125 | 1,124 | 739 | 263 | 1,151 | 54.9 | 7.1, 16.6 |
| old | 2963 | 2,336 | 1,335 | 739 | 262 | 1,410 | 58.1 | 7.9, 20.2 |
| new | 2963 | 2,127 | 1,126 | 739 | 262 | 1,109 | 56.4 | 7.5, 18.2 |

The first pair had a busy host. **The gain in processor time is within the noise.** So short a run overstates the zeros of new log segments: for 140 s, code like the old wrote 2,170.
At 30 million accounts, one replica's figures suggest some 390 bytes less than 2,450. The whole cluster was not run there.

Logs and batches alone are about 1,400 bytes a payment. These were considered again, and not built:

| | Gain, by arithmetic | Why not |
| --- | --- | --- |
| The archive points into the base log | 310 | A segment also holds what was never mined. Pruning, backups, repair and the reserve would all have to change, on the data that exits need |
| A replica's batches point into its log | 210 | Segments would live until finality, and each new one is zeroed first. That takes the gain back for the first two minutes, and every read of a batch gathers dozens of entries |
| Each batch of the log ends on a page | 35 | A new kind of record in recovery, for under 2% |

With all three it would be about 1,570.

## One replica

`GOGC=50 go test ./internal/sequencer -run xxx -bench SteadyLoad -benchtime 1x`: 4 million accounts, and 30,000 admits a second. Each row adds to the one above, and is one run on shared cores.

| | Memory for a payment that is not final | Live heap, MB | Bytes written for a payment |
| --- | --- | --- | --- |
| before | 94 | 956 | 437 |
| [fewer attempts](296-which-attempts-a-replica-keeps.md) | 75 | 874 | 411 |
| [the final state once](297-writing-the-final-state-once.md) | 75 | 871 | 325 |
| [short IDs](298-short-ids.md) | 49 | 763 | 334 |

Each sync writes a page again, and a busier machine makes fewer, so the last column is good to some tens of bytes.

The restarts are from that benchmark with `-steady.blocks 20`, old and new side by side on eight cores each of their own. They leave out reading the genesis.

| Median and worst of three, s | Old | New |
| --- | --- | --- |
| A restart | 2.01, 2.44 | 2.17, 2.56 |
| The same in a rebase | 4.45, 4.59 | 2.22, 3.38 |

## A follower

`go test ./internal/follower -run xxx -bench Rush/4M -benchtime 1x` now subtracts, from the size of every file but the checkpoint, the fields that the history copies from the block.
Of 79.7 bytes a fare, 24.5 are left. The fare takes 93.2 in the block itself.
