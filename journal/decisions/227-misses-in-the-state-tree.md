# 227: What does settling cost among 30 million accounts?

**This is a record of its time.** Its figures are not those of today's code.

Eight nodes and the load generator each settle every fare. A throwaway copy of `BenchmarkBlocksOfFares` had 30M riders, 10M earlier fares, and 12 blocks of 200,000, on one core of a busy EPYC with IFMA.
A fare took 2.9 µs, of which SHA-256 was 0.4. Nearly all the rest was waiting for memory.

| µs a fare to hash, and in brackets over the time to execute it, which no change touched | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| As it was | 1.65 (3.6) | 2.01 (3.2) | 2.65 (3.0) |
| The leaves' keys are fetched together | 1.57 (2.9) | 1.76 (2.7) | 2.29 (2.9) |
| and so are shelves, and nodes before they are copied or written | 1.61 (2.6) | 1.84 (2.5) | 1.70 (2.6) |

The builds ran in turn, and all gave one root. The machine's load moved the times by more than the changes did, so only the ratios mean much: about an eighth for the first, and a tenth for the second.

The recount of the supply takes 0.2 µs a fare, since such a block touches every page. Smaller pages would cut that, and would check less, so it stays.
Not tried: hashing a whole subtree at a time, so that a node is still in the cache when its parent wants it.

## `replay` has no serial stage in its way

On four of those cores `BenchmarkReplay` gave 730,000 payments a second, and 1,270,000 for the signatures alone, once. The 743,000 of [184](184-hashing-the-tree-in-lanes.md) was on six cores of another machine.
In its profile a payment is 3.3 µs of signatures and 1.1 of the tree, both on every core, and 0.3 on the goroutine that executes, which would allow over 3,000,000 a second.
So eight cores should give 1,400,000 at best. **The goal of 2,000,000 leaves 4 µs for everything, and is still missed.** It needs cheaper signatures: they are 2.6 µs in their own benchmark.
