# 184: What holds `replay` back once signatures are cheap?

**This still holds.**

Hashing the state tree is next: 25 µs a payment over all nodes. On a busy machine, 64 nodes of the tree took 5.5 µs in sixteen lanes of AVX-512,
and 13.3 µs one by one with the processor's SHA extensions (`go test ./internal/lanes -bench Sum256`).

A block of 60,000 fares among 4 million riders, each with three days of orders, on one core of a machine at a load of 30 (`BenchmarkBlocksOfFares`):

| | ms to hash a block |
| --- | --- |
| one by one | 237, 254, 234 |
| leaves and nodes in lanes | 163, 172, 159 |
| and the accounts of many leaves fetched together | 165, 150 |

Over half of what is left is unpacking and hashing each leaf's gaps, for the rider and for her neighbour. Those messages differ in length, and most of a new chain's have one block, so the kernel for two does not fit them.
Storing the leaves would halve that, for 32 bytes an account on each of eight nodes. Neither was tried.

On eight cores of the same machine `BenchmarkReplay` gave 632,000 payments a second, and 1,259,000 for the signatures alone. A fifth of its time is the tree.
A signature's 5.4 µs were 2.5 of buckets, 1.7 of square roots, 0.6 of SHA-512 and 0.4 of coefficients and copying. The library took 24.8 there, against about 16 on a quiet machine.

`BenchmarkReplay` has a million accounts, and 20 blocks of 60,000 payments. It includes hashing the genesis. Thousands of payments a second, in turn, on the machines of [181](181-signatures-in-lanes.md):

| | 8 cores, AVX2 | 6 very busy cores, IFMA |
| --- | --- | --- |
| the libraries alone | 342, 401, 388 | 165, 197, 183 |
| in lanes | 445, 620, 697 | 628, 563, 523 |
| and senders' keys fetched together | 577, 677, 683 | 566, 562, 581 |

The goal without IFMA was 500,000, and is met. The EPYC's host was busy during its first runs. Fetching keys together gains nothing that these runs can show, perhaps because a million keys fit in the last cache.
It stays because it is less code, and a probe with four million accounts had gone from 0.67 to 0.32 µs.

**The goal with IFMA, 2,000,000 on eight cores, is missed.** The best run was 743,000 on six, at a load of about 20. The goal leaves 4 µs for a payment, and that run's profile has 4.8 of signatures and 1.4 of the tree.
Even signatures at their floor of 2.4 would only just meet it. Hashing IDs does not show in that profile, so they were left out of the lanes.
