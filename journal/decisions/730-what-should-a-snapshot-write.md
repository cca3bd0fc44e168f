# 730: What should a snapshot of a large state write?

**This still holds.**

## The problem

At 200 million accounts a state is 12 GB, of which 6.6 are keys that never change. A base node and a follower wrote all of it in each snapshot, and a follower began the next 30 s later.
A replica wrote it now and then, and in between the final payments, which a restart executed again: up to 12 GB of them ([297](297-writing-the-final-state-once.md), [652](652-should-snapshots-name-files-of-changes.md)).

## Options

Only the last was built.

| | Against it |
| --- | --- |
| The replica's way, for all three | A restart executes up to 400 million payments |
| A file for each page, written when it is packed | 500 bytes a fare |
| 652's design: one file of changed rows for each snapshot, and pieces that are named by hash and checked against a header | A restart holds all the changes, or indexes each file by run. Hashes and proofs buy nothing inside a Raft group, whose transfer exists |
| **Each run of a million accounts is one stream: its pages, and then each later snapshot's changed rows. Keys are a stream that only grows** | Chosen. A run is read by itself, on any core, with no index. The pieces are Raft's blobs, so transfer, checksums and pruning were there |

- **Runs are written anew in turn, two accounts for each that has changed.** So a changed row costs three rows of writing, and a restart reads changes for a quarter of the accounts on average.
  A cycle takes at most 512 snapshots that changed anything, which bounds the number of pieces.
- **Nothing is cloned.** A clone has every page copied at its next write, which at one snapshot in two seconds would be 400 MB of garbage each time, by arithmetic. The goroutine that owns the final state encodes the changed rows itself,
  and only the pages of the runs whose turn it is are frozen. That goroutine is never the one that judges taps.
- **Which rows have changed is what `Commit` finds for the tree,** kept as a bit for each account. So an image cannot miss a change that the root has.
- **Keys get files of their own.** A file goes only when all its blobs have, and keys never do.
- **Blobs no longer put off the next snapshot.** Raft waited for as much log as the last snapshot had written, which after a first image would have been 12 GB for a restart to replay.
- **Below 65,536 accounts the state is whole in the snapshot,** as before. So it is in a base node or follower below version 5, where an earlier release may have to read it.
- A follower has no Raft, so it has a small store of blobs of its own. A backup of a base node copies the blobs after the snapshot.

It took away the replica's encoding of changes and its redo, 390 lines. `rollup.Redo` stays for the earlier machine's snapshots.

## Figures

**At 4 million nothing changed.** 62ad0689 and c274ef45 took turns on 32 EPYC cores without IFMA that ran nothing else:
`kestrel-lab bench --accounts 4000000 --gates 1000 --rate 100000 --duration 30s --block-time 100ms --declined 0.1 --seed 7301`. Every run was `ok`. They are short, so each base node saved about one snapshot.

| | Before | After |
| --- | --- | --- |
| Servers' CPU a payment, µs | 185.5, 180.2, 181.4 | 178.8, 178.9, 179.2 |
| Bytes written a payment | 2,140, 2,107, 2,111 | 2,099, 2,095, 2,097 |
| p99, ms | 21.6, 17.5, 17.2 | 21.0, 17.0, 16.7 |
| Longest wait, ms | 61, 38, 48 | 67, 33, 42 |

**At 200 million,** each role ran as a real process with `GOMAXPROCS=8`, on accounts that `lab/country` made up. Each has two gaps, and the bridge's records are empty, as just after an opening.
Fares came at 100,000 a second from 12.5 million riders, in batches that were posted with no sequencer. The host was an EPYC with IFMA at a load of 45 to 220, so times are upper bounds, and each is one run.

| | Base node | Follower | Replica |
| --- | --- | --- | --- |
| Most resident, GB | 20.7 | 21.9 | 16.6, **with no taps** |
| Its image, GB | 10.8 | 10.9 | |
| A snapshot under load | 12 to 570 MB, in 1.2 to 11 s | | |
| A restart when idle, s | 23 | 25 | |
| A restart after a kill under load, s | 34 and **58** | **160.** It answered again after 99 | not measured |
| From an empty disk, s | not measured | **325,** before the last two changes below | 436, with a download that was thrown away ([731](731-how-does-a-sequencer-skip-to-a-checkpoint.md)) |

So memory and snapshots are within the target, and restarts under load are not. Pauses of taps were not measured at this size.

| Change | By itself |
| --- | --- |
| No search for repeated keys in an image | 50 of 181 s of CPU in a base node's restore, which went from 32 s to 23 and 26 |
| A stranger's checkpoint is decoded on many cores | To fetch, decode and hash one took a replica 172 s, where it had taken a follower 285. The base node's one core is now the limit |
| A follower syncs each file of blobs once | not measured. Its first image had taken 36 s |
| A replay unpacks its senders' rows on many cores | 1,305 to 983 ns a fare in `BenchmarkRecompute`, at 20 million, one run each |

### What stands in the way of 30 s

Reading and hashing take 130 s of CPU, which is 16 s on eight cores: a third each for the tree, the index of keys, and copying into new memory. What is left goes to the fares that are not final.

- **A base node** replays up to 100 s of the peak, since the 40 blocks that a snapshot names put off the next ([192](192-writing-a-block-once.md)). Without that it would be a third. That was not tried, for it would make snapshots frequent in a mass exit.
- **A follower** executes 64 blocks and whatever came since its checkpoint, and the older of those twice. It needs a second image, of the posted state. In this run it had under four cores.
- **A replica** runs 12.8 million fares on one core, about 13 s by the benchmark above. It hashes meanwhile.

### A wrong guess

That nothing else went by a snapshot's size. A leader held its next snapshot back for only three intervals during a transfer, which at the peak is under 100 s. A base node's large snapshots had hidden that, by being rare.
A transfer may now hold it back until the log has grown by the image's size.

## What it costs

- A replica writes whole rows where it wrote payments: about three rows a fare, against 26 bytes.
- A replica's waiting entries are in each snapshot again. They were among its changes.
- A base node's bridge is still written whole, at 0 to 12 bytes an account.

## Checks

`TestAnImageIsThatOfTheLastSnapshotOrTheNextAfterAPowerCutAtEachWrite` compares with plain maps after a cut before every change to the disk, with restarts, transfers, and lost or spoilt files.
`TestACheckpointsImageOutlivesAPowerCutOrAFailureAtEachWrite` does the like for a follower's files. Of seven planted bugs they missed two, a page that was not frozen and a list of gaps that stayed, and now catch those.
`promisecheck -seed 730001 -members 3 -disks ext4` ran 64 faults on a build that made an image of every state. It found no fault of images, and one older one ([N731](../bugs/N731-a-checkpoint-denied-what-was-not-final.md)).
