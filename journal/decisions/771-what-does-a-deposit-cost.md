# 771: What does a deposit cost a base node?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

A cluster opened 37,000 accounts a second with its machines mostly idle, and a block of deposits held the goroutine that applies the log for 0.2 to 1 s ([690](690-where-does-a-taps-time-go.md)).
A profile of a base node put some 11 µs of each deposit on that goroutine or on what it waits for. Little of it was work. The payee's key was looked up 18 times, and each new account went into two maps and out of them again, a miss in the cache each time.

## What was built

1. **An opening is no entry.** The bridge notes where each block's new accounts end. One that has done nothing since needs no more, at the tip or when it is packed.
2. **A check looks the payee up once,** and hands on what it found.
3. **A lane's candidates are checked side by side,** as many at a time as there is room for, so the choice is the same.
4. **The first answers are entered after the announcement,** beside the replay of the fixed block.
5. **Tables are asked for ahead** when transactions are submitted, prechecked, remembered and forgotten. The tip's nullifiers are a bit each.

No block, result or stored byte changed. The changes were timed only together.

| `BenchmarkOpenings`, 2 million accounts, one run each on three cores of a busy EPYC | Before | After |
| --- | --- | --- |
| Openings a second | 113,000 | 186,000 |
| The slowest block of them, ms | 318 | 138 |
| Top-ups a second | 129,000 | 161,000 |

A whole cluster gained less. On 32 quiet cores without IFMA, `bench --by-deposit --accounts 1500000` had its accounts open and final after 31.3, 23.7 and 22.6 s at e79a9956, and 21.3, 21.2 and 20.6 s at 7c315388, in turn.
That is about 71,000 a second, with the 128 blocks that the last ones wait. Where the rest of that time goes was not traced.

**Full lanes gained next to nothing.** `BenchmarkFullLanes -lane-scale 16`, three runs each in turn on a quiet machine: submitting a block's worth took 37, 35 and 43 ms before, and 36, 34 and 32 after. Making it took 40, 37 and 46, and then 39, 34 and 34.
So most of what [660](660-what-does-the-bridge-keep-of-an-account.md) lost there is still lost. The prefetches themselves wait, for the page tables.

| Tried at `-lane-scale 8`, two runs each | |
| --- | --- |
| The whole heap in huge pages | A quarter quicker. A node has that only for a heap in proportion to its genesis, so **not for accounts that deposits opened.** That is the next step |
| Only the large hash tables in huge pages | Nothing, which was a wrong guess. It was not kept |

Not tried: replaying the fixed block while the next is drafted, which would take about a quarter off the command.

## Its disk

A deposit leaves 426 bytes, in a run of 2 million: 191 in its block, 163 in the copy of its queue entry, 40 in two receipts and 32 in the index. The rest of the 450 was the log and a snapshot, which are bounded or grow with the state.

Only the copy is needless. Eight bytes, for its place in the block and a checksum, would do, and save 31 GB of 85 at 200 million. **It was not built.** The archive would have two formats for ever, and a sender could spread entries among claims so that reading the queue reads a hundred times as much.
And the same node must keep 340 GB free for those riders' exits, and takes as much in a day of fares as this would save. `--keep` moves the copies away with their blocks.

## Slow settlement

That a block can take longer to settle than blocks are apart is by design. Settlement uses one core, and two more for each block that waits, and has 24 blocks of slack. Nothing was changed.

## The bench

Its audit took 18 GB at 30 million accounts. By its tables about 7 are live, and the collector let the heap double while the accounts were opened. It now paces the collector as a node does, which allows 2 GB of garbage. That was not run at such a size.
The opened accounts still have no past ([691](691-how-does-the-bench-open-accounts-by-deposit.md)).
