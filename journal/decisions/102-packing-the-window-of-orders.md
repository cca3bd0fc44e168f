# 102: How is the window of orders stored?

**This still holds.**

## The problem

Few accounts have gaps among their plain nonces, so those live in a map. Every rider has gaps among her orders: a wallet draws twice a day, each draw leaves one,
and they age out after a day and a half. That is four gaps and a `next`. A prototype kept a slice for each account, and an account grew from 16 bytes to 115, in each
of a node's states, with a pointer for the collector to follow. The aim was about 48 bytes more, no pointer for an account, cheap clones, and nothing allocated for a counted fare.

The floor is near 36 bytes: four draws of 43 bits, four counts of 9, a `next` of 64, and something to find them by.

## The options

1. **A slice for each account** (the prototype).
2. **48 bytes inside the row,** which makes a row one cache line. Not built: base accounts and idle ones would pay for it, every page copied after a clone would be four times as large,
   and a rider with one bill would spill out of it.
3. **`next` in the row, and the gaps on a shelf:** one byte slice for 32 accounts, holding the distances between edges as varints. A counted fare reads and writes only the row.
   Distances are measured down from a round number just above `next`, so the first takes 3 bytes and not 8, and counting leaves it alone for 2^19 orders.

`go test ./internal/rules/settlement -run XXX -bench BlocksOfFares -benchtime 24x`, with the same file copied into the other two trees. Four million accounts, 60,000 fares a block,
a clone every eighth block, three cores of a busy 32-core EPYC. The four ran in turn, three times, and all runs are shown.

| | Bytes an account | Execute, ns a fare | Hash, ms a block | A collection, ms | Bytes posted for a fare |
| --- | --- | --- | --- | --- | --- |
| `a67a205`, plain nonces | 16.2 | 407, 355, 387 | 134, 167, 171 | 3, 3, 3 | 84.5 |
| Shelves, plain nonces | 24.2 | 457, 424, 476 | 151, 174, 180 | 2, 4, 4 | 84.5 |
| Slices, orders | 114.8 | 721, 662, 743 | 240, 232, 254 | 57, 67, 71 | 93.5 |
| **Shelves, orders** | **61.1** | **425, 429, 433** | 229, 231, 240 | 19, 20, 18 | 93.5 |

The benchmark makes only the draws of three days. With their 650 fares a day too, a count takes a second byte, and the window takes **49 bytes** and not 45 (`TestAnOrdinaryRidersOrdersAreSmallAndAllocateNothing`).

Packing gains nothing in hashing. What orders add there is a second SHA-256 for each leaf and the cache misses of fetching its gaps, in either layout.
Plain nonces became about a sixth slower to execute. We did not separate the causes: a row is half as large again, and a request is now judged and then carried out in two passes.

## What failed

The first shelves never changed, so that clones could share them with no bookkeeping (`90d8e5d5`). One fare in 325 changes a gap, so a copy seemed cheap. But the operator chooses the fares, and P9 needs
a full block, 850,000 payments, to run in under 2 s: 2.3 µs each. `-bench TheDearestOrders` splits a gap with every payment, on a full shelf:

| ns a payment | The widest window that is packed | 1,024 gaps |
| --- | --- | --- |
| Slices | 736, at 31 gaps | **14,892** |
| Shelves that never change, up to 31 gaps | **5,201**, and 6.9 kB of garbage | 564 |
| Shelves changed in place once private | 1,579, 1,430 | 464, 473 |
| The same, up to 15 gaps | 1,020, 986, 1,133 | 479, 478, 497 |

So both the prototype and our first layout would have let an operator slow the chain.

## The choice

Shelves, copied on the first write after a clone and then changed in place. A window of 16 gaps or more moves to a map, and is changed in place like a wide window of plain nonces.
A rider gets there with a balance of 8.00 and a dozen bills in 36 hours. There is still a pointer for each 32 accounts, which is the 18 ms above.
