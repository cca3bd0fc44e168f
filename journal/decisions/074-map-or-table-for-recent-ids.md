# 074: A Go map or a table of our own for the recent IDs?

**This still holds.**

## The problem

With every lane full, a base node's memory went on growing after its fifth minute. Heap profiles of `soak-lanes --scale 0.4`, taken each minute, put 218 MB of the growth in three minutes
in `chain.memory.remember`. Its two maps held 64 blocks' keys all along. But every key is deleted in its turn, deletions leave tombstones, and a Go map that is crowded with them splits.

## The options

| | A slot | Under churn |
| --- | --- | --- |
| Go's map, until the commit "chain: the recent blocks' IDs are in a table that churn does not grow" | 41 bytes for a request | grows |
| A map for every few blocks, dropped whole | 41 bytes | level, but each lookup of a new ID would try them all. Not built |
| Linear probing that closes its holes. Chosen | 12 bytes, since the digests already hold the keys | level |

In the tenth minute the node's highest live heap was 4,142 MiB with the maps and 3,807 with the table, and its resident memory 6,476 and 5,999 MiB. That is one run of each.

## What it broke

The first table was one array. With every lane full it doubled to 200 MB at about block 40, inside the making of that block, and in two runs of the lockout drill the wait for a header was 3.2 and 4.4 s just then.
A Go map grows in small parts, and we had given that up unawares. The table is now 32 shards, each of which doubles at a different load. In `BenchmarkPointerTableSlowestBlock`,
on a busy machine, the slowest block's additions took 270 to 366 ms before, and 48 to 56 now. That is far less than the drill's delay, so the rest would have to be the collector and fresh pages.

## A wrong guess

We expected this to bring the soak within its 10%. It did not: the base node grew by 17.3%, where it had by 18.9% in half the time. Two causes remain, and both end.

- **The window is still filling at five minutes.** The first burn is final, and can be claimed, after 140 s, and a node holds 104 blocks of 2 s. Counted from the end of the seventh minute,
  which is just under five minutes after the lanes were full, the base node grew by 4.6%, the sequencer by 8.6% and the follower by 8.5%.
- **The mob's nonce gaps.** The profiles put about 20 MB of each role's growth in three minutes in them. An account may keep 8, and one more for each dollar that it holds, so they stop when the mob's money does.

The drill's measure was left as it is, and so it fails.
