# 061: How much memory does a base node need?

**This holds in part.** Crowded recent blocks are now kept on disk ([301](301-recent-blocks-on-disk.md)).

## The problem

The advice was 8 GiB, from an honest peak that uses 1.2. With the IDs, payouts and burns on disk, memory no longer grows with age. The question was whether it
stops growing below 8 GiB when every lane is full.

## What was measured

It does not. `BenchmarkFullLanes` in `internal/ledger` drives a real machine, with real settlement, index, burn log and nullifiers, but no sockets, Raft or archive. It has the default shares,
4.66 million accounts, an operator that keeps up, 65,536 dust burns a block, and as many claims. It ran once, on a machine with a load of about 50 on 32 cores.

| Block | Transactions | MB | MiB live | MiB resident, at most | Apply: to pool a block's worth, and to mine it |
| --- | --- | --- | --- | --- | --- |
| 0 | | | 536 | | |
| 40 | 141,815 | 34 | 4,058 | 5,591 | 0.5 s, 0.4 s |
| 80 | 207,351 | 83 | 6,256 | 9,393 | 0.9 s, 0.7 s |
| 120 | 207,351 | 85 | 8,879 | 14,102 | 1.3 s, 1.2 s |
| 160 | 207,351 | 91 | 8,896 | 14,364 | 1.0 s, 1.0 s |
| 200 | 207,351 | 91 | 9,131 | 14,864 | 1.4 s, 1.2 s |
| 240 | 207,351 | 93 | 9,472 | 14,862 | 1.5 s, 1.4 s |

From block 160, just after the fifth minute, to block 240 the heap grew by 6.5% and the peak resident size by 3.5%. Claims' proofs were still getting longer, by a hash each time
the burn log doubled. A full pool made it 9,751 MiB, and a snapshot had 5.1 GB. The times are of a crowded machine, and include encoding each command; but they are above the block time,
so **that blocks keep their pace with every default lane full is not shown here.**

## What was cut

Three things could each have added gigabytes, though that run meets none of them.

| | Was | Is |
| --- | --- | --- |
| Blocks that wait for the archive | 64, which is 9 GiB | 256 MiB of encodings |
| Blocks that wait for settlement | 24 whole blocks, 3.4 GiB | The same without claims and transfers, 1.2 GiB |
| A snapshot | Held its 40 blocks while it waited for settlement and the archive, and then until it was written: up to 5.7 GiB | Writes the chain first, and lets go of each block as it goes |

Those figures are arithmetic. `TestTheChainWaitsForTheArchiveByBytes` and `TestASlowSnapshotLetsGoOfTheBlocksThatItHasWritten` hold the first and the last.

## The options for the rest

Three fifths of the heap is the 40 recent blocks, and over half of those is claims. None of these was built.

- **Keep recent blocks on disk.** It would save 5 GiB between reorgs. But a reorg of 40 blocks needs all of them decoded, which is 2.6 million proofs to hash again while
  the chain stands still, and they are then in memory anyway unless the reorg streams them. It is the way to 8 GiB, and is a redesign of `chain`.
- **Keep a claim without its path** once a block has taken it. A block's bytes must still be served and archived, so the path would have to be made again from the burn log, which a node may lack.
- **Smaller shares.** Memory is in proportion to them: with a quarter of the shares and of the accounts, the same benchmark had 2.1 to 2.3 GiB live. But the shares are what gets a million riders out in a minute.
- **More memory.**

## The decision

More memory: 24 GiB for the default shares. [docs/bounds.md](../../docs/bounds.md#how-much-memory-to-give) has the formula, so that a smaller chain can choose smaller shares and smaller machines.

## A wrong guess

The small version of this run, `TestFullLanesLeaveNothingInMemory`, first allowed the heap 10%, and failed; twice more it failed on caches of a fixed size that were still filling. One was
Pebble's, which the race detector puts on the heap in a random half of its runs. It now leaves those caches out, and allows 24 bytes a transaction. It finds about 5 to 11, and 105 with the index in memory.
