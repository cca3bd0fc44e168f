# 028: Can one base node verify 300,000 payments a second?

**This holds in part.** Every node still checks each signature, in large groups. The verifier is now our own ([181](181-signatures-in-lanes.md)).

Every base node verifies every signature. At 28 µs a payment, 300,000 a second would take 8.4 cores, and the
aim was a machine with 8. The question was whether a node needs more machines to check signatures for it. It does not.

Unless it says otherwise, a figure is from one base node with no peers, on 8 cores of a 32-core Xeon virtual machine
that other work kept busy (load average 20 to 70). A throwaway driver posted signed batches of 512 KiB, from random
senders to 9,000 vendors, and followed the blocks twice over. So CPU times are more to be trusted than rates.

## Where the time goes

With 40 million accounts, on a separate 8-core machine in a whole cluster under a load of 300,000/s, an 8 s profile showed 5.8 cores in use:

| Signatures | State tree | Execution | All else: Raft, TLS, the archive, subscribers, the collector |
| --- | --- | --- | --- |
| 79% | 13% | 2% | 6% |

We had suspected the copies of 46 MB blocks, the hashing of bodies and the snapshots. A node that takes 23 MB/s and has not begun to settle
uses 0.35 of a core, and 0.65 in the ten seconds around a snapshot. They were left alone, and so was the size of a batch.

## What changed

**Larger groups.** Two runs on one core:

| Signatures verified together | 256 | 512 | 1,024 | 2,048 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- |
| µs each | 22.7, 20.4 | 20.4, 18.6 | 19.9, 17.4 | **15.7, 15.9** | 16.7, 16.7 | 17.2, 15.7 |

One forgery makes its whole group cost 49 to 59 µs a signature, just as much as if all were forged. So gateways, where strangers
can send one, keep groups of 256. In a batch only the sequencer can, and its worst is no worse than before.

**A block at a time.** A batch is now only four groups, so settlement verifies all of a block's batches in one go.

**The cores.** By default a node had a quarter of its machine's cores for settlement, which is two of eight. It now has all but one. It still
takes just one while it keeps up, so a shared machine sees no more of it than before, and it now takes more in the middle of a block if it falls behind.

**Checking beside executing.** Executing 600,000 payments took 0.3 s of one core, nearly all of it cache misses, while the others stood idle. A second goroutine
now checks the signatures of the blocks that are waiting. It needs only the keys, and a batch can use no account that is under 64 blocks old.

## The result

At 300,000/s and 40 million accounts the lone node used 6.0 to 6.7 cores, or 20 to 22 µs a payment, through 40 s that included a 2.2 GB snapshot. It stayed two blocks
behind, and no gap between blocks was over 2.04 s. In two earlier runs other work left it under 4 of its 8 cores for a while, and its lag rose to 11 blocks in 50 s.
There is not much to spare: a base node at that rate needs its cores to itself.

At 30,000/s and 4 million accounts, with the old and the new running side by side, a payment went from 26.4 to 23.6 µs.

## Replay

`kestrel replay FILE --measure` times bare signature checks on the same cores, in the same groups, before and after a replay. On a chain of 9.0 million
payments among 4 million accounts, with the reading and hashing of the genesis counted, three runs in a row at a load average of 25 to 31 gave:

| Replay, signatures/s | Bare, before and after | Share |
| --- | --- | --- |
| 361,400 | 476,000 and 500,600 | 74% |
| 351,700 | 514,700 and 479,200 | 71% |
| 384,400 | 504,600 and 538,900 | 74% |

Runs on a busier machine gave anything from 67% to 113%, as the neighbours came and went. In a profile signatures were 82% of the CPU and the tree 12%.

## Not done, or no good

- **Machines that check for a node** were not built, since one machine is enough. They are the next step, at about 350,000/s by the figures above.
- **Checking when a batch arrives** would start the same work 40 blocks sooner. That adds slack but no capacity, and a reorg can waste it.
- **Hashing the tree by subtrees,** and not level by level, used the same CPU (1.50 against 1.52 s a block), and any gain to replay was lost in the noise.
- **Huge pages** for the heap made no difference that we could see.
- **Blocks full of forgeries** still cost three times what sound ones do. A sequencer that keeps them coming at 300,000/s needs 15 cores of each base node, and on
  fewer it slows the blocks. It gains no money by it, and deadlines are counted in blocks.
- **A reorg that mines two million transactions again** went from 2.5 to 1.9 s when the nullifiers became a list. It still delays a block.
