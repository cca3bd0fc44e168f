# 009: Should base nodes replicate their mempool, or their blocks?

**This still holds.**

## The problem

A base node has to make a block every 2 s whatever is in it. An ordinary block holds some 5 MB of batches, a burst 64 MB,
and a mass exit fills 25 blocks with 40,960 forced requests each, then 17 more with 65,536 claims of 802 bytes. Any of
that may be cut in two by a 40-block reorg, which must be one replicated command. And the gates' latency depends on a
sequencer whose syncs may share a disk with all this.

## What goes through Raft

| | The leader builds a block and replicates it | The pool is replicated, and a block is a command |
| --- | --- | --- |
| On the path of a block | 5 to 64 MB to send and sync | 11 bytes or so: height, fork, time |
| A 40-block reorg in a mass exit | about 0.9 GB in one entry, or a second mechanism | under 100 bytes |
| The pool after a failover | lost; everyone sends again | intact |
| "It is in the pool" | promises nothing | is durable, so a sequencer need not wait for a block |
| A transaction that a block refuses | costs the leader alone | costs every node a log write |

We took the second, and did not build the first: its column is arithmetic. Bytes cross the network as they arrive instead
of all at once, and every node makes the block itself. Signatures are checked once, by the node that takes the call, since
base nodes do not lie. A Mine command names the tip that it builds on, so proposing it twice is harmless. A reorg carries
an id, and the last 1,024 answers are part of the replicated state.

A call that waits for a block is registered from the callback of its own proposal, on the goroutine that applies commands.
No block can come between, so nothing needs to be checked twice. If a snapshot is installed over it, it is told
`outcome_unknown`, and sending the same bytes again gives the first answer.

## Settlement beside production

A block is fixed at 40 deep and its roots are due at 64, so settlement has a goroutine of its own, 24 blocks of slack, and
no undo. A leader whose settlement is late waits before it proposes, not inside Apply, so the pool and reads go on. A
snapshot needs the rollup at exactly the fixed height; it puts a marker in settlement's queue and its writer waits for that.

## The archive

Old blocks are not in the snapshot, or it would grow by 200 GB a day. They are in files of 1,024 heights, with a 512-byte
slot for each height that holds the header and two checksums. The first idea was a plain append-only log with an index
rebuilt at start. Fixed slots are less code: a hole is an empty slot, so a node that installed a snapshot, a torn write and
a rotten sector are all one case, mended by one loop that fetches from peers, newest first, checking each hash against its
child. A snapshot is not complete until the archive is synced, because it lets the log go. Bodies are synced every 2 MB so
that no other process's sync waits behind a whole block; we have not measured how much that helps.

One test failed on the way. A slot cut short by a crash was padded with zeros by the scan for holes, and passed its
checksum because the lost bytes had been zeros, while a read of the same slot said that it was missing. That block would
never have been fetched again. Both now require a whole slot.

## Measured

Three nodes and their client in one process, on one disk of a 32-core machine that was busy with other work; 1.1 million
accounts; 2 s blocks; one run. A reader asked for a balance every 20 ms throughout.

| Load | Blocks | Gaps that a subscriber saw | 40-block reorg in the middle | Read p99, worst |
| --- | --- | --- | --- | --- |
| 16 batches of 7.3 MB at once | 2 | 2.4 s | | 51 ms, 65 ms |
| 1,000,000 forced burns | 25 | 1.5 to 2.5 s | 532,480 transactions in 1.8 s | 135 ms, 1.8 s |
| 1,100,000 claims | 17 | 1.5 to 2.6 s, up to the reorg | 1,851,968 transactions in 4.6 s | 122 ms, 4.9 s |

The block counts are the least that the default shares allow. Nothing was refused and there was no election.

## What it costs

- A reorg holds up blocks and reads while it runs: the worst reads above.
- A snapshot holds the 40 newest blocks. Among the claims each took up to 5 s, in the background, and one came every 12 s.
- A node that restarts checks the signatures in every batch since its snapshot again, before it answers.
- A node counts as ready while its archive still has a hole. Before wiping the next disk, wait until
  `kestrel_base_archive_missing_blocks` is 0, or the last copy of a block could go.
