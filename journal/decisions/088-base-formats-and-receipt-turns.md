# 088: Protobuf or flat encodings for a base node's commands and snapshots?

**This still holds.**

**The problem.** A base node's three commands and the small parts of its snapshot were lists of fields, written and read by hand in the same order.
Nothing named the fields, and a command had a kind but no version. But `Submit` carries every transaction, and the next block waits while it is decoded.

## The options

The time is to encode one `Submit` command and decode it, with its transactions, on one thread. It is the median of three runs on a busy 32-core Xeon.

| A command of | Flat | Protobuf |
| --- | --- | --- |
| 20 calls with 128 transactions each | 2.5 ms, 484,162 bytes | 2.4 ms, 486,746 bytes |
| 1,000 calls with one each | 1.3 ms, 204,003 bytes | 1.8 ms, 206,006 bytes |

Both are in the commit "base: commands and snapshots' heads are versioned protobuf messages" (`go test ./internal/base -run '^$' -bench SubmitCommand -cpu 2`).
"base: drop the flat Submit command" removes the loser.

## The choice

Protobuf, in `internal/base/basepb`. It costs about 0.6 µs more for each call, and a node answers only 4,000 calls a second for each worker.

- Transactions stay as `docs/protocol.md` encodes them, inside `bytes` fields. A snapshot's long streams (nullifiers, blocks, accounts and retried calls) stay flat, behind the version in its head.
- Protobuf skips a field that it does not know, and a replica that did so would quietly differ from the others. So a node halts at an unknown version, kind or field, at any depth.
- The note of verified blocks is the exception. It only saves time, so one that cannot be read is ignored.
- Nothing hashes or compares the encodings.
- The data directory's format is now 2. A node refuses one of format 1, and there is no migration.

## A measurement made on the way: how long may a turn of GetReceipts be?

A node with three workers was flooded from 32 addresses with 8 calls each, for 256 receipts from the archive. The figures are the median and the worst of 40, in ms,
from one run each on the same machine with a warm page cache (`go test ./internal/base -v -run MeasureFloods -floods`). The blocks were empty.

| The flood | Making a block | An exit's two calls | Another address's `GetBlock` |
| --- | --- | --- | --- |
| None | 0.9, 3.5 | 1.8, 3.2 | 0.7, 1.4 |
| `GetBlock`, two runs | 0.8, 3.7 and 1.2, 5.3 | 1.8, 8.3 and 2.2, 23 | 4.7, 19 and 8.5, 26 |
| `GetReceipts`, one turn a call | 0.8, 4.8 | 2.0, 12 | 97, 267 |
| **`GetReceipts`, a turn for every 16** | 1.0, 9.8 | 1.8, 3.2 | 9.1, 19 |

Blocks and exits were never held up: blocks take no turns, and exits have turns of their own. But a whole call took about 17 ms, and a turn is charged for 20 ms at most,
so other readers waited, and on a cold disk the flood would have had more than its share. The first version is in "base: measure floods of reads".
