# How does a base node write each block once?

**This still holds.**

## The problem

A base node wrote 283 to 408 bytes for a payment of 84. The floor is 188: the log, the archive, and a receipt of 20. The rest was the zeros of new log segments, and snapshots.
Each held the 40 blocks that a reorg can reach, which is 670 MB at 100,000 payments a second, and two snapshots coexist.

## Options

| | Copies of a batch, beside the log | |
| --- | --- | --- |
| The snapshot copies the blocks | the archive, and each snapshot that meets it | as it was, and still is at level 1 |
| It names Raft's files of batches, as the sequencer's does | the archive, and one more if a snapshot meets it | not built: at a high rate snapshots meet nearly all |
| It names hashes, and a node that is sent one fetches the blocks | the archive | not built: a reorg may have dropped them by then |
| **It names places in the archive, and is filled in as it is sent** | the archive | chosen |

The archive already appended bodies in any order, and gave each a slot afterwards. So a snapshot *stages* its blocks: it writes their bodies early, and a block that is later fixed gets only its slot.
The archive's format is unchanged, and there is nothing to convert. The first snapshot after the level rises has the new form, and a crash before that leaves the old one.

Staging happens when a snapshot is taken, and not when a block is made. Both write the same bytes, but this way a reorg wastes only the blocks that a snapshot has met.

The named bytes count towards the log between two snapshots. Raft spaces snapshots by their size, so smaller ones would otherwise only have come more often.

## Figures

`go test ./internal/base -run none -bench Rush -benchtime 1x -rush-payments 100000 -rush-blocks 280`: one real node with a million accounts, on six shared cores, with no signatures to check.
Bytes are `write_bytes` of `/proc/self/io`. The rows were run in turn.

| | Bytes written for a payment, three runs | A snapshot | Live heap |
| --- | --- | --- | --- |
| Level 1, which writes what the last release does | 316, 298, 302 | 345 MB | 682 to 710 MiB |
| Blocks named | 244, 242, 238 | 9 to 14 MB | 667 to 671 |
| And log segments reused | 195, 205, 206 | 9 MB | 666 to 669 |

One run had 30 million accounts, and 190 blocks of 200,000 orders, which is over six minutes at 100,000 a second. It took them at 440,000 a second and wrote 245 bytes for each of the last 70 blocks' payments.
It had at most 6.2 GiB live and 9.5 resident, under a limit of 11. Its last snapshot was 420 MB, all of it accounts, and took 12 s.

## Memory

`Submit` looked up nonces in a copy of the state, made every eight blocks so that it never waited for settlement. Under load such a copy shares no page after one block.
It now reads the state itself, under a lock that execution lets go of at each batch, every 4,096 requests, and while it hashes. With 10 million accounts the peak of the live heap fell from 3,100 MiB to 2,830, in one run each.

**The 40 recent blocks stay in memory,** and not only an index of them. A heap profile of 10 million accounts had 814 MB of them and 139 of their fingerprints, for blocks of 200,000.
That is under a sixth of the heap at 30 million. Without them a reorg and settlement would read the disk inside a command, and the rules would need a batch without its bytes. We did not build that, but [301](301-recent-blocks-on-disk.md) did for requests and claims.

## What it costs

- The bodies of orphans stay in their segment, up to 40 blocks for each snapshot that a reorg follows.
- A snapshot now depends on a file or two of the archive, and keeps hard links to them ([N701](../bugs/N701-a-sole-survivor-needed-its-archive-to-start.md)). If a named block has rotted, the node asks its peers and compares the header. If none has it, the node stops as it does for a damaged snapshot.

## The throttle

A producer with two blocks' share unverified gave batches twice the peak of 30,000 a second, whatever the genesis. An honest rush gets there after any hiccup, and fell to 55,000.
It now gives half the share, which is 197,000 by default, and the stop at four shares still bounds the backlog. Costly batches and a late settlement get an eighth, which is about what they got.
We kept those two strict because their signal comes 40 blocks late. This was reasoned, and not measured.
