# 820: How does a follower restart without its last 64 blocks' work?

**This still holds.**

## The problem

A checkpoint had only the final state, so a restart was a reorg of everything above it. The follower took those blocks' records off the accounts' lists, fetched the blocks again, ran them with receipts, hashed each request, and linked the records back.
At 100,000 fares a second that is 12.8 million of them. With 200 million accounts a restart took 160 s, against 30 ([730](730-what-should-a-snapshot-write.md)).

## Options

Only the last was built.

| | Against it |
| --- | --- |
| A second image, of the posted state | The blocks are needed all the same, to settle them and for a reorg. It doubles what a checkpoint writes |
| The blocks, and a patch from the final state to the posted one | Each checkpoint compares every account, and writes some 400 MB more |
| **Only the blocks, as the follower keeps them in memory. A restart runs them as a reorg does, with no receipts, while other cores hash the tree** | Chosen. Each is written once, and the history stays as it is |

- **The last block is not used.** It has to come from the base chain again, and until then the follower answers nothing. So it never answers from blocks that the chain no longer has.
- **If the chain lacks the others, it goes back to its final block,** as it always did. A base chain that was restored can have lost more than a reorg would, and a restart is still enough.
- Each block keeps the explorer's summary of it.
- The accounts' heads are now blobs too, and are read beside the image. They took 4.6 s before it, at 200 million.
- A small chain, or one below version 5, has the checkpoint that it had.

## Figures

ff64694b and 5a6dd19d ran in turn on a quiet EPYC without IFMA, the follower on eight cores. The chain had 20 million accounts from `lab/country`, and 100,000 fares a second from 1.25 million of them.
Each follower had been killed after 165 s of that, and the fares went on while it started. The changes were timed only together, and with [822](822-what-does-a-replica-do-at-200-million.md)'s index.

| | Before | After |
| --- | --- | --- |
| Until it is current, s | not within 75, when each of three runs was ended | 56.7, 60.7, 56.5 |
| Of that, loading and running the saved blocks | | 31, 32, 32 |

At 200 million, before the heads were moved, one restart under 40,000 fares a second took **144 s,** of which 80 were loading. It had two cores of a crowded host, and took 283 s of their time. It was at most 21.6 GB resident.

**So 30 s is still missed.**

## A wrong guess

That running the saved blocks would take under a microsecond a fare, and hide behind the hashing. It takes one core, and a profile of 64 such blocks had 1.6 µs a fare: these riders have ten gaps each, where a country's have fewer.
The patch would have been better, or else a bit for each fare's outcome, with which `rollup.Redo` runs them on eight cores. The history's records have those outcomes, so that needs no new format. It is the next step, and would take off some 25 s.
The rest is catching up: a checkpoint is up to 50 s old, and those blocks are recorded and settled again.

## Checks

The random walks on version 5 now restart from such checkpoints, and the test of power cuts at each write also runs the blocks that are left. They and two tests of a whole follower caught all three planted faults: forgeries that were forgotten, entries that the explorer did not count, and lost blocks that were kept.
`promisecheck -members 3 -accounts 70000 -seed 8201 -duration 90s -faults followers-down,reorg,reorg-series,power-cut,rolling`, with no agency or distance, broke no promise in 52 faults. None was a `reorg-series`.
