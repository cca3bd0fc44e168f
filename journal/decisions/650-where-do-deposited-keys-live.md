# 650: Where do the keys that deposits bring live?

**This still holds.**

## The problem

Every figure had its accounts in the genesis. A real chain opens them by deposit. Each state then had its own list of those keys and its own index,
and `index.add` rebuilt that whole, on the goroutine that executes: 0.5 s at 4 million accounts, and 5.6 s at 50 million. A clone copied the index, and its next deposit copied every key.
Such accounts got no hint and no prefetching either.

## Options

Only the last was built.

| | Against it |
| --- | --- |
| One flat list of the keys that are final, and a tail for each fork | Somebody must say which are final, in each role. The tail is every waiting deposit, which may be millions. A false checkpoint, or two simulated worlds on one genesis, would need a list of their own |
| Pages that forks share, under an index of account numbers | A slot does not say whose key it stands for, so it cannot be hashed again. With the hash in it, it takes 8 bytes |
| **A pool of full pages, which are told apart by their content. A directory is a list of page numbers, and a tail of under 4,096 keys** | Chosen. A page that a reorg orphans, or that a false checkpoint brings, stays until the process ends |

- **No caller changed.** Directories that add the same keys get the same pages, whichever comes first, be they clones or not. The pool knows nothing of forks:
  a key counts only if its page is in the asker's own list. So no order of calls can give a wrong index.
- **A small state is only a tail,** and maps no memory.
- **The index is a linear hash table in parts of 16,384 slots.** A slot is 4 bytes, with a tag in the bits that the number leaves. Parts are split while the table goes from 3/4 to 7/8 full, two for each page.
  That is 5.4 bytes an account at 200 million, and at most 9.1. Readers take no lock, unless they miss while a split is under way.
- **Memory is mapped 512 pages at a time,** and not reserved once. The most keys that a genesis allows would take 141 GB of addresses for each genesis, and tests make thousands.
  It is never unmapped, since a pointer to a key does not keep its owner alive.
- **The first draft panicked if a part filled up,** which chance cannot do. But a base node that lies could send the same keys in ever new pages. Such keys now go on a list that is searched in turn.
- **Log entries still carry a deposited key whole,** at 32 bytes more. An index in the log would have to mean the same on every replica, across a rewind to a checkpoint.
  Instead a replica looks the keys up in the pool while it prepares the entry, on another core. The goroutine that executes only checks that the page is its own.
- **A node's own snapshot is indexed on every core,** 128 pages at a time. A stranger's checkpoint is read a key at a time, so that a repeated key never enters the pool.

## Figures

`BenchmarkACountry`, on a shared EPYC whose load average was 200 to 580. So times are of the thread's CPU, and each is one run. They include [651](651-how-do-two-states-share-their-accounts.md).

| | 4M, before | after | 20M, before | after | 200M |
| --- | --- | --- | --- | --- | --- |
| To open an account, ns | 1,667 | 1,068 | 2,034 | 1,222 | 1,422 |
| The longest of any 1,024 openings, ms | 245 | 11 | 2,511 | 15 | 22 |
| The same by the clock | 270 | 28 | 2,800 | 46 | 824 |
| To find a key and touch its account, ns | 944 | 372 | 1,084 | 693 | 1,111 |
| To read a snapshot, s by the clock | | | 38.2 | 6.3 | |

The clock also counts waits for a core. The longest openings were mostly first writes to a huge page, which another goroutine now makes 4 MB ahead. The table came before that.
By itself, over 20 million keys, it took the p99 of adding a page from 8.3 and 8.4 ms to 3.2 and 3.4, and the longest from 14 and 17 to 4 and 10.
A block with all 32,768 deposits is processed in one piece, which takes about 17 ms.

`TestForksShareAPoolAndSeeOnlyTheirOwnKeys` checks four goroutines against plain maps, through reorgs and restarts. `TestNoSplitHidesAKeyFromAReader` reads during splits.
