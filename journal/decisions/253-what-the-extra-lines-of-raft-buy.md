# 253: Can `raft` be smaller than it was at a67a205?

**This is a record of its time.** Its figures are not those of today's code.

**Not with what it now does.** The goal was fewer lines and constants, and it is missed.

| Go under `internal/raft`, less tests and generated code | a67a205 | 3ea9b2c2 | 5085d2bf |
| --- | --- | --- | --- |
| Lines | 6,618 | 7,766 | 7,709 |

It has about 107 constants, and had 94.

## What the 1,148 lines bought

| | Lines | Without it |
| --- | --- | --- |
| `wal`: [blobs](185-snapshots-that-name-files.md) and [reused segments](186-reusing-log-segments.md) | 573 | Every snapshot copies all that is not final, and every byte of log is first written as a zero |
| The three files of [the farewell](158-a-restart-while-a-member-is-dead.md) | 190 | A clean restart while a member is dead stops the group until a person acts |
| `recovery/restore.go` | 89 | Replicas whose disks are empty or copies go on as if they had lost nothing |
| `ahead.go`: [preparing taps](188-preparing-taps.md) | 57 | A third of a tap's work is back on the one goroutine that applies |
| `check.go` | 22 | A backup is not read back |
| The messages, options, workers and comments of those in other files, [snapshots by time](153-when-to-take-a-snapshot.md), and the round trip's metric | 338 | |
| [The judge](155-when-a-leader-gives-way.md), less the seven rules | −121 | |

So the part that was to shrink did. The rest is new work.

## What was needless (5085d2bf, 57 lines)

- A round of the poll copied six fields of each answer into lists of their own. It now keeps the answers.
- `core.Config` repeated nine fields of `recovery.Config`, and copied them over.
- Metrics were unregistered, though each run of a node has had a registry of its own.
- A snapshot went through two writers that are one.

## What was looked at, and stays

A search for repeated lines found little but imports and generated code. Every option in `raft.Config` is set by the sequencer or by a base node.

| | Why it stays |
| --- | --- |
| `checkquorum.go`, the last of the seven rules | The judge needs a leader that hears. The library takes up to two more timeouts to notice one that does not |
| Our election timer | The library's cannot be seeded or held back |
| Our `raft.Storage`, for the library's `MemoryStorage` | That holds every command in memory |
| The library's `DefaultLogger`, for ours | It loses the level of each line, and its `Fatal` ends the process with no orderly stop |
| `Namer` beside blobs | A base node's snapshot names its archive, which Raft's store does not own |
| Snapshots by bytes beside those by time | Only bytes bound the disk |

**One redesign could take some hundreds more.** If `vouch` minted a new bootstrap ID, as `regroup` does, invariants 11 and 12 would be needless. It was not built. It changes a released procedure, and a majority of old disks
would no longer be outranked. An internal review put the saving at about 500 lines with base's share, which is still not enough.

## A second look

At 91beb60f it has 7,757 lines by the same count. A second reading, of all but the writing half of `wal`, found no function that only tests call, and only a few lines that two callers could share.
Nothing was changed for so little. The goal is still missed, by 1,139 lines.
