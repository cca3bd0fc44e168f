# Would `soak-lanes` pass with the recent blocks on disk?

**This still holds.**

**No.** A base node needs two fifths less memory under a flood, but at a tenth of the size it still grows by more than the 10% allowed, and so does the sequencer's resident memory.

## The problem

[262](262-packing-plain-gaps.md) left those two. Heap profiles at `--scale 0.1` found three things:

- Transactions were 525 of a base node's 985 MB at block 150, and 100 more at block 400. Nearly all were in its last 40 blocks.
- The mempool's Go maps went from 14 to 34 MB in the eighth minute, with no more in them. [074](074-map-or-table-for-recent-ids.md) had met the same elsewhere. They are now tables without tombstones.
- The sequencer's feed copied its 11 MB of entries every few pages, which was a sixth of all that it allocated. It now keeps the pages.

## Options for the blocks

Only the last was built. The other sizes are arithmetic.

| | The 40 blocks | |
| --- | --- | --- |
| Drop what can be encoded again, and share the hashes of neighbouring proofs | 210 MB | An attacker picks burns that share little |
| Pack each block | 110 MB | It is decoded twice anyway, and every reader must unpack it |
| A scratch file | stubs | Each byte is written once more, and snapshots would read it all back |
| **Stage it in the archive at once, as [a snapshot](192-writing-a-block-once.md) would later** | stubs | |

Only a block with 1,024 transactions beside its batches is shelved so. Its stub keeps the batches, so verifying and settling fares are as before. One goroutine writes, and no command waits for it.
Another reads back the block that is to be fixed next. A reorg reads those that stay one at a time, and its orphans unless it drops them.

It has a price:

- Each such block is decoded twice, and a shelved orphan stays in its segment.
- If the copy rots before it is fixed, the node asks its peers, and halts if none has it. A sole node then has only its log.
- The bound in the manual stands, since a start, a reorg or a stalled disk can still put all 40 in memory.

These are the first 195 blocks of `drill lockout --scale 0.3 --block-time 1s --replicas 1 --cores 10`, once each, on 16 quiet cores with the files in memory:

| | Live heap | Resident | Processor time | Longest wait for a header | The reorg |
| --- | --- | --- | --- | --- | --- |
| Before | 3,319 MiB | 5,268 | 1,051 s | 1.12 s | 0.39 s |
| Shelved | 2,067 | 3,382 | 1,127 | 1.16 | 0.43 |

`drill chaos` held for seeds 301 and 302 with a program that shelves every block that has a request.

## The soak

Each row is one run of `drill soak-lanes --scale 0.1 --replicas 1`, with the files in memory, on cores whose load average was 80 to 200. The last two had a raised priority, which kept their lanes full.

| Growth in live heap, and in resident memory | Base node | Sequencer | Follower | The base node's peak heap |
| --- | --- | --- | --- | --- |
| Before, with blocks of 1 s, from block 150 to 500 | **28%, 25%** | 8%, **14%** | 4%, 6% | 1,327 MiB |
| Shelved, for 11 minutes. The load sagged in the fifth | **12.7%, 17.0%** | -4.7%, 4.5% | 5.5%, 4.9% | 696 |
| And the tables and the feed, for 14 minutes | 9.2%, **15.7%** | 7.0%, **12.9%** | 4.1%, 4.5% | 709 |
| **`99880c4e`, to the end** | **20.3%, 18.0%** | 5.1%, **17.4%** | 3.7%, 3.4% | 776 |
| The same with `GOGC=50`, which a million accounts bring | **20.3%, 21.0%** | 4.2%, 9.7% | 3.6%, 9.0% | 776 again |

## What is left

We had guessed that the blocks were most of the growth. They were half of it, but also half of what it is measured against.

In the whole run a base node's heap went from 645 to 776 MiB. Profiles put 40 MB of that in the index's cache, which takes ten minutes to fill at this scale, and 25 in nonce gaps, as windows pass 16 and are unpacked.
Up to 25 is the mempool's longer proofs. The rest comes and goes: what is allocated during a collection counts as live, and successive samples differ by up to 110 MiB.
The first five minutes have only a few samples of the whole load, and the rest have some 200.

The sequencer's heap is level. Its resident memory moves between 2.1 and 2.4 times that, and we did not find out why.

The cache and the buffers do not grow with the scale, so a larger run may do better. None has been made.
