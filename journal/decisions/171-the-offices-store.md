# 171: What holds the office's books?

**This has been replaced.** The books are a log ([551](551-what-does-the-log-need-to-be.md)) and a cache ([640](640-how-does-the-office-answer-from-the-log.md)), though both can still be Pebble.

**The problem.** At the peak the office takes 30,000 taps a second. Each is a row that is written when it opens a gate, again when it is settled, and again when it is final.
An upload must be durable before it is acknowledged, since the gate may then delete it. The totals must never disagree with the rows.

Only Pebble was built and measured. The others were argued.

| | For | Against |
| --- | --- | --- |
| SQLite | An agency can query it | The program is built without cgo, so it would be a new dependency, translated from C. One writer updates a B-tree at random, and once that is larger than a batch, each row costs a page of 4 KiB, twice with the log |
| A database server | The same, and replication | A second service to set up, which `kestrel up` could not start |
| **Pebble** | The base nodes and followers have it already. Random writes become sequential, and a batch is atomic | No SQL. Indexes and totals are kept by hand |

So that they cannot drift, one function (`books.update`) changes a fare, and works out the totals, the debts and the list of what is due from the difference, in the same batch.
Journals are stored as they were signed, apart from the rows, so fares by distance can be priced from them later. `kestrel books --taps` gives CSV to whoever wants SQL.

**The key.** Rows were first under their IDs, so every flush overlapped all of the books. They are now under their expiry, in periods of 8 blocks, and then the ID, so a day's work never touches an earlier day's.
That costs 8 bytes in a journal's short records. A receipt has no expiry, so to learn whether a repayment is also a ride takes some 5,600 look-ups.

`go test ./internal/office -bench AnOutage -benchtime Nx`, once each, on six cores of a machine whose load was 27 to 80. The processor time includes the benchmark's own signing.

| | Taps | Entered as opened, a second | As settled | Looked up and judged | Processor time | Of that, compacting | Bytes a tap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By ID, uncompressed, with no `Passed` records | 300,000 | 30,926 | 53,060 | 162,635 | | | |
| By ID, compressed | 2,000,000 | 54,234 | 71,226 | 168,284 | 238 s | 42 s | 476 |
| By expiry | 2,000,000 | 69,605 | 79,327 | 168,019 | 202 s | 24 s | 471 |

The gain should grow with the books, but the old key was not run larger. The benchmark and the drill flatter the new one: all their phones guess the same height, where real ones are spread over hours.
