# 286: What stops replicas, base nodes and followers short of the rush hour's targets?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

The burst of [274](274-the-rush-hour-without-its-stalls.md) had no core to spare. So 1e115ef7 was profiled whole, on a virtual 32-core EPYC with IFMA, with 4M accounts and 60 s of load.
Samples count until all was final, which is three times as long, so what an idle node costs is overstated.

| µs a payment | 200,000/s: replicas | Base nodes | Followers | 30,000/s: replicas | Base nodes | Followers |
| --- | --- | --- | --- | --- | --- | --- |
| Signatures | 3.0 | 7.9 | 5.0 | 3.8 | 10.4 | 6.9 |
| The tree | 2.7 | 2.4 | 1.7 | 4.2 | 3.6 | 2.1 |
| Preparing and executing | 8.1 | 1.8 | 2.1 | 14.0 | 1.8 | 2.4 |
| History and receipts | | 0.8 | 1.7 | | 0.9 | 2.6 |
| Wake-ups and Go's scheduler | 4.1 | 2.0 | 0.4 | 36.3 | 10.1 | 1.5 |
| Network and Raft | 3.8 | 3.1 | 0.5 | 33.3 | 9.0 | 1.4 |
| Disk | 2.3 | 0.8 | 0.2 | 12.4 | 1.0 | 0.9 |
| The collector | 0.2 | 0.3 | 0.1 | 0.6 | 0.4 | 0.2 |
| **All, with the rest** | **25.9** | **20.1** | **12.3** | **113.3** | **39.5** | **19.1** |
| Floor | 12 | 10 | 8 | 24 | 10 | 8 |

The first row is the matter of [284](284-a-whole-batch-at-once.md), and the next two of [285](285-what-a-block-costs-a-node.md). The collector is not worth tuning.

## Fewer rounds

Each rival was switched in for 3 s at a time, within one run at 80,000 a second on 16 cores. For 13 of its 36 seconds the cluster was overloaded, with waits of up to 8 s, while other programs kept the other cores and the disk busy.
That was not traced, and those seconds are left out.

| Between rounds | Replicas, µs a payment | p50, ms |
| --- | --- | --- |
| 1 ms, as it was up to 160,000 a second | 25-31 | 6.1-9.1 |
| 2 ms | 24-27 | 6.6-9.0 |
| 4 ms | 20-23 | 8.1-8.8 |
| 8 ms | 16-19 | 11.4-11.5 |

0027c129 took 4 ms from 50,000 a second on. But across three sites, 100,000 a second have only about 4 ms to spare. **So the time now follows the rate:** 1 ms up to 64,000 a second, 1.6 at 100,000, and 4 from 256,000.
It is the square root of the last command's size, so nothing has to estimate a rate.

Preparing commands of under 120 taps in line, to save a wake-up, was switched in the same way at 30,000 a second. The replicas took 63 µs against 65, and the p50 rose by 0.1 ms. It was in 0027c129, and was removed.

## What it comes to

**The aim of a third less is missed.** Signatures, the tree and executing took 34.7 µs above, and 28.3 in one run with all these changes, at 100,000 a second on 16 full cores with a quarter as many payments in a block.
Adding the rounds gives about 49 µs for 58 at 200,000 a second. That is a sum, and no pair of runs in turn has checked it.

That run was `ok`, with a p99 of 27 ms. Its replicas executed no more cheaply than before, at 8.5 µs. Prefetching the keys of packed taps had taken those from 0.56 to 0.79, and was removed.

## The profile and the limit of each row

**30,000 a second: missed.** One run on 16 cores with 1M accounts took the servers 171 µs, with a p99 of 7.6 ms, against 130 and 5. Its profile has:

| µs a payment | Replicas | Base nodes | Followers |
| --- | --- | --- | --- |
| Signatures, the tree, executing and history | 14.3 | 10.7 | 9.6 |
| Wake-ups and Go's scheduler | 23.5 | 5.3 | 0.8 |
| Network, Raft and disk | 28.7 | 6.1 | 0.9 |
| All, with the rest | 72.0 | 23.9 | 12.0 |

The limit is what a round costs when it finds every core asleep: about 1,700 µs here, against a floor of 400. The largest single item is the kernel's waking of another virtual core.
Fewer rounds would meet the cost and lengthen the wait, and more would do the reverse. [166](166-what-a-round-costs.md) found that taking out the hand-overs tripled the p99. The row without IFMA was not run again.

**250,000 a second: not run.** [280](280-how-near-the-edge-is-to-its-floor.md) finds about 105 µs to use, of which the edge takes 53. By the sum above these eight nodes take about 48, so it is at the very limit.
Of those, 12 are six verifications, of which square roots and additions of points are nearly three fifths. About 16 are 13 executions and eight trees, and as many are wake-ups, network and disk. No check can be shared, and nothing else is over 3 µs.

**`replay`: at its target on a good day.** `BenchmarkReplay` on eight cores with IFMA, beside 16 busy ones, in turn, in thousands of payments a second:

| | First sitting | Second | Signatures alone |
| --- | --- | --- | --- |
| 1e115ef7 | 1,506, 1,724, 1,448 | 1,588, 1,591, 1,565 | 3,111, 3,432, 2,713 |
| 14286ad2 | 1,801, 1,751, 1,823 | 2,026, 1,928, 2,034 | 4,417, 3,784, 4,140 |
| Later code, verifying the oldest block first | | 2,015, 1,901, 2,048 | |
| That, with a core kept for executing | | 1,996, 2,049, 2,210 | |

So it reached 2,000,000 in two runs of six. A payment takes about 3.0 µs, of which 2.0 are its signature, 0.65 the tree and 0.2 executing, so cores that never idled would do 2,650,000.
We guessed that verifying starved the one goroutine that executes. The third row says not, so it was committed and removed. The fourth is near the noise, and would cost an eighth without IFMA.
Without IFMA it was not run. By AVX2's 5.8 µs a signature on this processor, the target of 500,000 has room.
