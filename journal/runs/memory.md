# The runs behind the formulas for memory

These runs checked the formulas of [docs/bounds.md](../../docs/bounds.md). They were not repeated after the changes to storage of decisions 185 to 199. [J42](../bugs/J42-the-table-of-memory-was-only-arithmetic.md) has later runs.

## The manual's table

This is arithmetic from the formulas, done again after decisions [187](../decisions/187-what-a-replica-keeps-of-a-payment.md) and [197](../decisions/197-what-a-follower-keeps-of-a-payment.md). A is 4.66 million.
Every account has 8 gaps in both windows, which is 408 bytes, or 1.9 GB for each copy of the state.

| A sequencer replica | GB |
| --- | --- |
| 226 × A, and 575 MB | 1.6 |
| 290 × W, with W = 11.0 million | 3.2 |
| 0.8 × T, with T = 1.7 GB never posted and 104 full blocks of 64 MiB, or 8.7 GB | 6.9 |
| A rebase: 56 bytes for each of 124 million requests of 70 bytes, and for W | 7.6 |
| Loading a snapshot: a third state, and W again | 2.4 |
| Gaps, in three states | 5.7 |
| In all | 27.4, or 26 GiB |

With 18 GiB for callers that is 44, which is over 85% of the 48 GiB that the manual advised. So it now advises 64. The earlier 15 GiB fits a T of about 1 GB: 30,000 fares a second and the old `max-backlog`.
But fares are free, so only full blocks bound T. At the default peak of 100,000 a second the sum is 17 GiB, and 48 would do. At level 1 it is 36 GiB, which 64 still covers.

| A follower | GB |
| --- | --- |
| 166 × A, 80 × A, and 400 MB | 1.5 |
| 170 × W, with W = 14.7 million | 2.5 |
| 68 × 64 MiB, and 3 whole blocks | 4.9 |
| Gaps, in two states | 3.8 |
| Twice that, during a backfill | 25.4, or 24 GiB |

A follower no longer keeps a payment's signature, which lowers its use and not its bound: a batch of other operations is kept whole.

## A base node

With every lane full, the formula gives 10 GiB. `go test ./internal/base/machine -run none -bench FullLanes -benchtime 1x -lane-scale 1 -lane-blocks 240` measured
8.6 to 9.3 GiB from block 120 to 240, 9.5 GiB with the mempool full too, and at most 14.5 GiB resident. That run had no sockets, no archive and no window of orders, and 7 MB of batches a block.

Only the total was measured, and its parts are arithmetic. The other lines of [the full table](../../internal/base/README.md#memory) took little or nothing.

| In memory | In that run |
| --- | --- |
| Accounts, with the bridge at two heights | 1.3 GiB |
| Requests and claims of recent blocks | 5.4 GiB |
| The same in the mempool | 0.3 GiB |
| Batches | 0.3 GiB |
| Fingerprints of the requests in batches, to turn away their copies | 0.1 GiB, by arithmetic |
| First answers of the blocks that are not final | 1.0 GiB |
| Waiting entries | 1.1 GiB |

## A sequencer replica

`go test ./internal/sequencer/ordering -run xxx -bench Backlog -benchtime 1x` measures the factor of W: with 4 million accounts, ten million forced
payments that all succeed raised the live heap from 466 to 3,098 MiB. Attempts have since added 8 bytes each.

## A follower

`go test ./internal/follower -run xxx -bench Aging -benchtime 1x` measures the live heap beside the genesis, in one process and on a real disk:

| Traffic | After block 150, or five minutes | At the end |
| --- | --- | --- |
| Two million empty blocks, with 100,000 accounts | 4.9 MiB | 5.0 MiB |
| Five million top-ups, withdrawals and claims | 72 MiB | 75 MiB |
| A 32nd of the accounts and of each queued lane and the claims, for 20 minutes | 106 MiB | 107 MiB |
| The same with no operator, so that nothing is processed or claimed | 52 MiB | 54 MiB |

The last row grows because the queue does: the narrowed shares keep adding entries until the first of them are overdue. That ends within the bound on W.
