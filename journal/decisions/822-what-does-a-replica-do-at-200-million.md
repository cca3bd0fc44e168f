# 822: What does a replica do with taps at 200 million accounts?

**This still holds.**

## The problem

No replica had confirmed a tap at that size ([730](730-what-should-a-snapshot-write.md)). It may take 26 GB, pause taps for 20 ms, and restart in 30 s.

## The runs

One base node, one replica and one gateway ran on accounts that `lab/country` made up. Taps came from 12.5 million riders at random, and `country open` opened more by real deposits.
The host was an EPYC with IFMA at a load of 100 to 200, where all of them together had about five cores, so times are upper bounds. The base node's files were in memory. Each figure is one run.
A pause is the time of one log entry in the machine, from a build that logged it.

| 220 s of 25,000 to 45,000 taps a second, and 2,000 openings | |
| --- | --- |
| Taps that failed, before the replica was killed | none |
| Most resident, GB | the replica 17.7, the base node 17.4 |
| p99 of each 5 s | 23 to 57 ms, but for one of 634 |
| A snapshot's pause | under 1 ms. Saving took up to 3 s, in the background |
| A reorg of 40 blocks, mined again and then dropped | no entry took over 30 ms in the seconds that followed, as at any other time. The batches were only posted again |
| A step with 4,000 openings | up to 47 ms. Most of that was waiting for a core |
| A restart after a kill | **41 s,** with 2.4 cores and 97 s of their time |

The 634 ms came in the second in which the script read the replica's `smaps_rollup`, which locks its memory map, and began a profile. It was not traced.
A reorg that lets a fallback or a foreign batch get ahead still has the replica run all that is not final again, and no tap is judged meanwhile. In the restart that took 5 s, so it would take about 15 at the peak. **That misses 20 ms, and is not mended.**

## What was changed

**Steps are smaller while taps are being judged.** With the replica alone on three cores and blocks full of openings, an entry took 1.05 µs to read and number, and 0.55 to process. A step had up to 16,384.
Now it has 4,096, and the larger size only while a leader catches up. One size for both would have made a return from an outage take four times the round trips.

| Blocks of 32,768 openings, and 18,000 taps a second | Before | After |
| --- | --- | --- |
| The longest pause of each such block, ms | 31 to 42 | 21 to 25 |
| The longest wait of a tap, in each 5 s of those, ms | 56 to 72 | 33 to 46 |

What is left is the advance, which takes a whole block's entries at once. So 20 ms holds up to about 28,000 openings in a block. Half of it is the queue's hash, which is a chain. Smaller advances would change the rules.

**Keys are sorted before they are indexed.** Of a restart's 97 s, 30 went to the index of keys: 145 ns each, nearly all in the prefetch, which waits for the page tables of a virtual machine even in huge pages.
A load now copies all the keys first, and then inserts them 16 million at a time, sorted into 256 regions of the index. That takes 134 MB meanwhile.

| `BenchmarkAddAll -pages 48828 -benchtime 1x`, on three cores, in turn | Before | After |
| --- | --- | --- |
| Processor, s | 31.9, 28.4 | 13.2, 15.0 |
| Wall, s | 13.2, 10.2 | 5.9, 7.0 |

Every role's restart gains that. Splitting the parts of an index that is still empty took another 5 s in a profile, and is now skipped, which was not timed again.

## What stands in the way of 30 s

- **A replica** has about 60 s of work left before it answers, which eight cores share, and then 12.8 million fares of the peak on one. By arithmetic that is 8 s, and 15 to 20. It was not run on eight free cores.
- **A base node** took 42 to 84 s here, on two to three cores. It hashes the tree before it answers, 49 s of processor, and replays the log since its snapshot.
  730 proposed not to let the named blocks put snapshots off. That would help only made-up accounts: the bridge's records are written whole, up to 2.4 GB once riders have a past, and put them off by as much. They need an image of their own, which was not built.
