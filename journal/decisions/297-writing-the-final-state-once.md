# 297: Must each of a replica's snapshots hold every account?

**This has been replaced.** A snapshot writes the rows that have changed ([730](730-what-should-a-snapshot-write.md)).

## The problem

At 30 million accounts, snapshots were 104 of the 380 bytes that a replica wrote for a tap ([257](257-where-a-payments-bytes-go.md)). Each also made the final state copy its pages.
They were so slow that they came seldom, and a restart had a long log to replay.

## Options

Each writes the whole state now and then, and names it in between. Only the last was built, so the other sizes are arithmetic.

| Between whole states | Bytes a fare, with those | Against it |
| --- | --- | --- |
| The accounts that changed, as 257 proposed | 44 | New keys and waiting entries need forms of their own, and the pages are still copied |
| The final batches, which are on the disk already, up to four times the state | 24 | A replica that is behind is sent up to five times the state |
| **The final batches without signatures or attempts, and the queue's entries, until they are as large as the state** | 26 | Chosen. A restore executes them again, on many cores ([252](252-where-a-restart-goes.md)) |

- **Changes wait in memory for the next snapshot,** which writes them into files of their own. The first draft kept each at once, beside the batches. It would have pinned seven times its size in dead ones.
- **Replicas now differ in their snapshots,** though not in their states. A restore judges each payment again, and the next final batch compares the root with the chain's.
- **Below 65,536 accounts nothing changes.** A batch with a forgery, a checkpoint and the start of orders each cost a whole state.
- **A quick snapshot exposed a weakness.** A leader holds its next snapshot back during a transfer, and then keeps only 256 MiB of log. A follower used to fetch the rest while that was being saved.
  Now a transfer of over 28 s at 100,000 a second would have been followed by another, again and again. So the log behind a transfer is kept for one more interval (006ffa4f). `TestALongTransferIsFollowedByTheLogAndNotByAnother` fails without that.

## Figures

Alone, it took the bytes that `BenchmarkSteadyLoad` writes for a payment from 411 to 325, in one run each ([299](299-bytes-disks-and-restarts.md)).

For restarts, that benchmark's load ran unpaced, and the replica was started again seven times, 10 or 14 blocks apart. That leaves out reading the genesis. Old and new ran side by side, on eight cores each of their own, with four workers.
New also has 296 and 298.

| | Old | New |
| --- | --- | --- |
| 4 million accounts, 30,000/s: restart, median (range), s | 2.65 (2.11 to 3.17) | 2.53 (2.05 to 3.02) |
| of which the restore | 1.18 to 1.38 | 1.36 to 1.86 |
| 30 million, 100,000/s: restart | 11.5 (9.2 to 13.3) | 9.4 (7.7 to **14.3**) |
| of which the restore | 4.7 to 5.3 | 6.3 to 7.7 |
| bytes of the snapshots that were finished, for a payment | 122 | 23 |

A restore is slower and the log is shorter. The two worst restarts, 12.6 and 14.3 s, came just before a whole state was finished. Each had probably cut one short.
A transfer is larger by up to the size of the state. That was not timed.

## Faults

`promisecheck -disks ext4` held with seeds 297001 and 297002, through 118 faults that included power cuts, full disks and emptied replicas. Its chain is small, so that build stored every state, and let its changes grow to 30 times its size.
