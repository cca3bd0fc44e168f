# 651: How do two states share their accounts?

**This still holds.**

## The problem

A replica and a follower each have a final and a newest state. Their pages were shared only until written, and at the peak every page is written within seconds.
So each held its accounts twice, and three times during a snapshot: 167 bytes an account at 50 million, or 33 GB for a country before the collector's room.

## Options

| | Against it |
| --- | --- |
| One row with a final and a newest half, outside the heap. A study's prototype held 200 million in 23 GB | Two goroutines write one row. Going back is an undo, which must name every row that an orphan touched. A snapshot needs a third half, or files of changes first. Every caller of `Clone` changes |
| Rows that the final state changes in place, under an overlay for the newest | It is right only while the newest has already written whatever the final one writes |
| Two copies of smaller rows | 108 bytes by arithmetic, and still a third copy in a snapshot |
| **Packed pages that never change, under each state's few changed rows** | Chosen, and the only one built. A fare costs more, and the rows are on the heap |

A packed page is the bytes that a snapshot has for 1,024 accounts, with 2 bytes each to find them. A write unpacks one row. The final state packs a page again once 48 are unpacked, and offers it.
The newest takes it over, compares, and keeps the rows that differ.

**Neither step changes any account,** whatever the other state holds. So `Clone` means what it did, a reorg still goes forward from a clone, and a role that forgets either call is only larger.
That is why it won: nothing about money rests on the order in which two goroutines run.

- **The first 5 × 2²⁰ accounts stay flat.** With all packed, a fare at 4 million took 1,650 ns on the final state against 910, to save 68 MB.
- **The rows stay on the heap.** Outside it, a page that several states share would need a count of references, and one slip would read freed money.
  A node lowers `GOGC` as its heap grows instead, to 2 GB of garbage or 15%. The price is small pages: with the heap in huge ones, a fare at 20 million took 641 ns against 845. Nothing asks for them yet, beyond the genesis.
- **A slow snapshot kept the old rows of every page that was packed meanwhile,** by arithmetic most of a copy. So packing waits while a clone is written, or the follower is behind, unless a page has 256 rows unpacked.
  Pages take turns, one call in 32, so that the end of such a wait is no burst.
- **`Commit` must not pack.** A base node reads accounts while it hashes. The first draft would have raced, and no test is large enough to have seen it. `Execute` packs.
- **The tree leaves out two levels from 8 million accounts, and three from 16 million:** 8 bytes each, not 32.
- **The supply is still added up from real balances.** A packed page's sum is fixed with its bytes, and the unpacked rows are added in each block.
- **A field's address costs a wait.** Go checks the pointer to the page by reading it, which undid the prefetch, and made flat pages 24% slower. `warm.Front` takes no such address.

## Figures

`go test ./internal/rules/settlement -run NONE -bench ACountry -benchtime 200x -accounts N`. Accounts are opened by deposit and have two gaps or more. One in seven rides, and up to 12.8 million fares are not final.
The host was a shared EPYC with a load average of 200 to 580. Times are of the thread's CPU, from one run each. **Before and after had the same state root** at 4, 20 and 50 million. The run at 50 million came before pages took turns.

| | 4M, before | after | 20M, before | after | 50M, before | after | 200M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Blocks | 100 | 100 | 66 | 66 | 160 | 160 | 200 |
| Live bytes an account | 171 | 157 | 171 | 98 | 167 | 91 | **85** |
| A fare on the newest state, ns | 835 | 845 | 553 | 753 | | | 1,855 |
| A fare on the final state | 470 | 499 | 561 | 1,295 | | | 1,860 |
| Packing and hashing, for a fare | 817 | 888 | 1,184 | 2,276 | | | 5,355 |
| The longest of any 200 fares, ms | 1.8 | 1.4 | 1.8 | 1.2 | | | 4.8 |
| A clone, ms | 6.3 | 0.1 | 121 | 0.1 | 378, by the clock | 0.1 | 0.4 |

At 200 million that is 17.0 GB live, and the process was at most 19.9 GB resident. A snapshot has 58 bytes an account. To read one and hash it takes 0.75 µs of CPU for each, on any number of cores.

With 4 million in the genesis, old and new took turns on one core, three times. `BenchmarkARushOfDraws` was **2 to 7% slower** to execute, and 4 to 8% slower to hash.
Applying a tap in `BenchmarkStages` was 7 to 9% slower. Looking up its payee by index and not by key then made that between 3% quicker and 5% slower.

### A whole cluster at 4 million

`27ebbd79` and 9530d3df took turns on a machine of 32 EPYC cores, without IFMA, that ran nothing else:
`kestrel-lab bench --accounts 4000000 --gates 9000 --rate 100000 --duration 45s --block-time 1s --declined 0.1 --seed 6903`. Every run was `ok`.

| | `27ebbd79` | 9530d3df |
| --- | --- | --- |
| Servers' CPU a payment, µs | 208, 190, 209 | 194, 202, 206 |
| p50, ms | 8.6, 8.0, 20.5 | 8.1, 8.3, 12.4 |
| p99, ms | 20.8, 16.0, 105.2 | 16.4, 17.1, 56.8 |

No difference shows. In the third pair the host kept the cores waiting, for 413 and 171 s. The newer code also has protocol 5 and the new sequencer, and at this size no page is packed.

## Checks

`TestTablesThatPackAndFollowAgreeWithPlainMaps` runs a final and a newest table on two goroutines, with forks, foreign pages, both encodings and readers of clones. Of five bugs planted in `Pack` and `Follow` it missed two,
both races with a clone, until it took clones just before those calls. A cluster whose every page was packed passed the bench's audit, with 300,000 accounts opened by deposit and `--failures`.
