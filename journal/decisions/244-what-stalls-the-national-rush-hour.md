# 244: What stalls one machine in the national rush hour?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

Outside its burst, one second in six had a p99 over 50 ms ([207](207-the-rush-hour-with-ifma.md)). So that run was made again at 3ea9b2c2, for 270 s with seed 3, under `perf record -a -g`.
Its p99 was 347 ms, and that of the worst 5 s was 903. Each bad second was laid beside the samples of its tenths.

| Seconds | p99, ms | What the samples show |
| --- | --- | --- |
| 180-190, the burst | 315-562 | No core to spare. The generator took 8.8 and sent up to 500 ms late; gateways took 6.5, replicas 5.6, base nodes 3.7 and followers 2.3. This kernel left 4 of the 32 idle with 50 threads runnable |
| 205-214 | 115-1,234 | The disk. Replicas stood idle while 450-570 MB a second were written. The burst's bytes had made five nodes' snapshots due together. The three worst seconds are when each base node synced 215 MB of receipts at once |
| Many, from 140 on | 50-145 | For 0.7 s of each block, nodes settle and verify on 12 cores at once ([245](245-taking-turns-at-each-block.md)). The worst are when a replica also collects garbage, for 1.5 core-seconds on 3 to 5 cores |
| 162-163 | 87-107 | The same, while the host took up to 5 cores away |
| 11 | 195 | All three replicas touched fresh memory at once |

**Wrong guesses:** the collector's idle workers and the scavenger each took 0.01 of a core or less in every node. Copying pages on write took 0.02 in a replica.

A collection was nearly all in following the million shelves of each state ([102](102-packing-the-window-of-orders.md)). Settling was mostly misses, and 0.4 µs a fare went on adding up 720 MB of rows for each block.

## What was tried

A throwaway test had 30M riders and 6M earlier fares, and then settled 12 blocks of 200,000 first orders on one core. The builds of a sitting ran side by side on a busy EPYC with IFMA, **once each,** and all gave one root.
Times are the processor's. They differ by a tenth or more between sittings, so compare only within one. Each row adds one change to the row above.

| | Executing, ns a fare | Hashing | A collection, ms |
| --- | --- | --- | --- |
| *First sitting:* as it was | 998 | 2,137 | 497 |
| 1. Huge pages | 676 | 1,534 | 286 |
| *Second:* with 1 | 846 | 1,899 | 313 |
| 2. One shelf for a page, and balances in a column of their own | 647 | 1,700 | 95 |
| 3. A job hashes a whole subtree | 580 | 1,485 | 112 |
| *Third:* as it was | 834 | 1,784 | 360 |
| With 1 | 691 | 1,652 | 301 |
| With 1 to 3 | 559 | 1,403 | 42 |
| 4. An unrolled sum, fewer calls to copy a hash, leaves on the stack, and no column for unused plain nonces | 564 | 1,375 | 71 |

- **1** reverses [226](226-where-a-taps-wait-goes.md), whose machine had no IFMA, and spent its time on signatures. The kernel here gives huge pages only to those who ask. Only as much of the heap asks as a node holds for good.
- **2** first failed the test of a rider's memory, at 60 bytes against 52, since the allocator rounds a 40 kB shelf up to whole pages. With less spare room, and no column for plain nonces until a page uses one, it is 45, where it was 49.
  A page that does use one takes 53. `BenchmarkTheDearestOrders` takes as long as it did, 1.2 µs against 1.1, but now makes 250 bytes of garbage a payment.
- **4** shows no gain in time. It stays for the 8 bytes an account and the 90 of garbage a fare.
- **Having the kernel back that memory at the start** took the p99 of each of the first five seconds from 10-16 ms to 7-10, and that of a 14 s run from 13.2 to 10.8. That is one pair, with 6M accounts at 50,000 a second on 16 cores.
  A node then held 53-84 MiB more, so the bench's growth of memory for each payment is less by as much.
- **IDs in lanes:** 124, 179 and 241 ns against 292, 328 and 458 (`BenchmarkAHundredIDs`), on each replica and follower.
- **Varints a word at a time** gained nothing that the noise let us see: 40-51 ns an operation against 53-79 for fares, and no better with short numbers. Left out.
- A base node sizes a block's receipts once, and overlaps the misses of its fingerprints. Those were 0.2 µs a fare in the profile, and were not timed again.

In a cluster with 8M accounts at 50,000 to 100,000 a second, a replica's collector then took 0.01 of a core. In the profile above it took 0.1 to 0.3.

**Receipts now go to the disk in pieces, as they are written.** We first blamed the snapshots' own bytes, and found the receipts by the falls in the kernel's count of dirty pages. A test counts what a sync can find; it was not timed.

A run on 16 cores with all else here and in 245, and with 6M accounts, had a p99 of 20 to 89 ms in each second of a burst from 40,000 to 80,000 a second, and 6 to 17 in most others.
**Its whole p99 was 6.5 s all the same.** Three times the replicas waited for the disk, which other programs shared. The longest was while the kernel wrote out 5 GB of dirty pages. The other two were not traced.

## What is left

Signatures are now the largest part: 2.6 to 3.7 µs on each of six nodes, by how busy the other cores are. Counting instructions, sorting terms in place of scattering buckets would save a tenth, and scalars of our own another.
Each would be new cryptography to trust, so neither was built.

## `replay` and `init`

`BenchmarkReplay` on eight quiet cores with IFMA, in turn, in thousands of payments a second:

| | Replay | Signatures alone |
| --- | --- | --- |
| 3ea9b2c2 | 1,452, 1,442, 1,411 | 3,137, 2,982, 2,780 |
| With 2 to 4 | 1,537, 1,641, 1,603 | 3,097, 2,788, 2,838 |

**The goal of 2,000,000 is missed.** A payment takes 4.0 µs, of which 2.8 are its signature and 0.9 the tree. So eight cores would only just meet it if none were ever idle.

`kestrel init` spent three fifths of its time parsing addresses and amounts, and now does that on every core. Two million accounts took 3.5 and 4.1 s on 16 cores. Thirty million took 106 s, once, at a load average of 200, where they had taken five minutes.
What stays on one core is mostly the map that finds an account which is listed twice.
