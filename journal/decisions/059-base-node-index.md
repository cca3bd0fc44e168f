# 059: Pebble or sorted runs for a base node's index?

**This still holds.**

## The problem

A base node kept every request ID and payout in memory. They now go to disk, with a list of each key's unpaid burns, so that base nodes can serve an exit's proofs.
Anyone can fill the lanes, so the index must take 146,000 IDs, 65,000 payouts and 90,000 burns every 2 s, for ever, in flat memory. Each payout deletes a burn from a list.
Every forced request costs a lookup that finds nothing, and every rider who is leaving reads her list at each block.

## The options

- **Pebble**, with no write-ahead log: the index can be made again, so a crash may take it back to its last flush. Each batch says how far it reaches. So a quiet node writes
  nothing to it between snapshots, and puts no sync in the way of a tap.
- **The follower's sorted runs** ([024](024-follower-history-index.md)), with flat files beside them for the requests' records and the payouts. Runs cannot delete.

Both are in the commit "ledger/index: requests, payouts and unpaid burns on disk, with its rival" (`BLOCKS=500 go test ./internal/ledger/index -run none -bench 'Pebble|Runs' -benchtime 1x`),
and "ledger/txindex: Pebble stays, with filters on its upper levels, and the rival goes" removed the second. Each ran once, flat out, at the same time, on a shared machine. These are blocks 400 to 500:

| | CPU a block | MB written a block | Longest wait | MiB resident | GB kept | A new ID | A key's exits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pebble, first settings | 2.33 s | 87 | 7.5 s | 348 | 3.1 | 145 µs | 171 µs |
| Runs | **0.32 s** | **24** | **0.1 s** | **90** | 5.0 | **28 µs** | **28 µs** |

The rival was flattered: its flat files had no checksums and no syncs, and its lists kept their paid burns. All lookups came from the page cache.

## The decision

Pebble, although it lost on nearly every figure. That was not expected by so much: it takes seven times the CPU.

Runs cannot delete, so a key's list would cost all that it was ever paid, and anyone can pay a key 90,000 burns a block. Dropping paid burns during merges would help only
when the largest run is next merged, which is ever more rarely. And runs have no filters, so a lookup reads a page of each of a dozen or more, where Pebble reads one block in each of its lower levels;
that should matter once the index outgrows the page cache, but was not measured. A mixture, with IDs in runs and lists in Pebble, would probably halve the CPU, for two stores that must agree after a crash. It was not built.
The price of Pebble is a core, and only while someone keeps every lane full. If that core is needed, the mixture is the next thing to try.

## What tuning did

Filters on the two upper levels only (a lower level's would not fit in the cache), a filter key that is a whole list of exits, row blocks, a deeper level 0, and sorting a batch by four bytes of each key.
`CGO_ENABLED=0 go test ./internal/ledger/txindex -run none -bench FullLanes -benchtime 1x -timeout 0 -lane-blocks 1000 -lane-pace 1s` plays full blocks at twice their real pace, and it kept up throughout.
The machine's load was up to 100 on 32 cores. Each row is the hundred blocks before it.

| Block | Million records | CPU s a block | MB written a block | Longest wait | MiB resident | GB kept | A new ID, µs | A key's exits | All its burns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 24 | 1.01 | 64 | 807 ms | 124 | 1.0 | 58 | 68 | 174 |
| 200 | 47 | 1.38 | 97 | 545 ms | 191 | 1.5 | 47 | 36 | 77 |
| 400 | 94 | 1.82 | 108 | 765 ms | 165 | 3.3 | 60 | 74 | 320 |
| 600 | 142 | 2.11 | 126 | 369 ms | 159 | 4.2 | 56 | 46 | 202 |
| 800 | 189 | 2.06 | 130 | 349 ms | 188 | 5.8 | 63 | 81 | 312 |
| 1,000 | 236 | 1.55 | 111 | 367 ms | 285 | 7.5 | 73 | 80 | 201 |

Resident size is one sample, with whatever the collector had not yet freed. It was 124 to 191 MiB at the first nine; why the tenth is higher was not looked into.
The cost of a block grows with the logarithm of the index, so on a chain that has been flooded for days it will be higher than here.

## What went wrong

**Resident memory crept** with cgo: 85, 185, 244, 313, 393 and 430 MiB at each hundredth block, with a cache of 128. Pebble then takes its cache from `malloc`, and with `MALLOC_ARENA_MAX=1` the same
program stayed at 144 to 160. So it was glibc's arenas. Without cgo the cache is on Go's heap, where the memory limit counts it too. The Dockerfile built that way already, and now `make` does.

**A page of burns could cost any amount.** Pebble steps over tombstones inside one call, and a stranger can make 65,000 a block under one key. A page now stops after about a thousand and says where
to go on (`TestAPageStepsOverOnlySoManyTombstones`), and the tombstones are of the kind that vanish with their record.

**A full disk would have hung the node,** since Pebble retries a flush for ever and then makes its writer wait. The index now fails first.
