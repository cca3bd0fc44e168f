# 029: How do forty million accounts fit in memory?

**This holds in part.** Keys and rows are now pooled and packed ([650](650-where-do-deposited-keys-live.md), [651](651-how-do-two-states-share-their-accounts.md)).

With 40 million accounts a base node took 20 s to start, and at 300,000 payments a second grew to 13.2 GiB even with the collector already
held back. The figures are from the same busy machine and lone node as [entry 028](028-base-node-throughput.md).

## The collector's headroom

Go lets the heap grow to twice what is live. Here most of what is live is keys, rows and hashes, which hold no pointers and cost nothing to mark,
so that headroom buys little. From a million accounts up a node allows half as much, unless `GOGC` says otherwise. Moving the tables out of the heap
was the other way, and was not built: clones share pages, and the collector is what knows when one is free.

## The tree's lowest levels

Half of a tree is its leaves, and each can be hashed again from its account. For 600,000 changed accounts of 40 million, on one core:

| Levels not stored | 0 | **1** | 2 | 3 |
| --- | --- | --- | --- | --- |
| Bytes an account | 64 | **32** | 16 | 8 |
| Seconds a block | 1.53 | **1.36** | 1.61 | 2.16 |

The first is free, because fetching a neighbour's hash misses the cache. CPU is scarcer than memory, so we stopped there.

Levels are now in pages. Growing one in a single piece cannot be interrupted, so a collection that began meanwhile stopped the whole process.

## Starting

Reading the genesis, hashing it, decoding it and indexing its keys took 11 s one after another, and the first tree was hashed at settlement's gentle pace, on one core.
Now the file is mapped, it is hashed while it is decoded, the index is filled in eight parts, and the first tree gets every core. A node
is healthy after 7.7 s on 8 cores, or 15 s when the machine was at its busiest. With 4 million accounts it went from 3.8 to 1.3 s.
A download of the genesis is encoded as it is sent, where it used to cost the node a 2 GB copy.

## The result

| A base node | Before | After |
| --- | --- | --- |
| 4 million accounts, 30,000/s, resident | 1,805 MiB | 1,134 to 1,253 MiB from the third minute to the thirtieth, and 1,184 at the end |
| 40 million, 300,000/s, resident after 130 s | 13.2 GiB, with the new headroom | 11.1 GiB |

In a whole cluster on separate machines, under a load of 300,000/s with 40 million accounts, heap profiles showed 6.7 GiB live on a base node, 7.9 on a follower and 9.8 on
a sequencer replica. Of each, 1.8 to 3.1 GiB is the batches that a reorg could still reach or that are not yet final.

## What still grows

The bridge remembers every deposit, transfer and forced request, though no payment at a gate. Forgetting one once it has expired would be safe, since it could not
take effect again. But the protocol promises that a request gets its first answer again however old it is, and someone who sent a transfer again and
heard `nonce_used` might pay twice. Nor would it be a bound, because a signer chooses the expiry. So the map stays, and the real cure is to move its old part to disk.
