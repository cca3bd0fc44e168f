# 730: What should a snapshot of a large state write?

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

## What it costs

- A replica writes whole rows where it wrote payments: about three rows a fare, against 26 bytes.
- A replica's waiting entries are in each snapshot again. They were among its changes.
- A base node's bridge is still written whole, at 0 to 12 bytes an account.

## Checks

`TestAnImageIsThatOfTheLastSnapshotOrTheNextAfterAPowerCutAtEachWrite` compares with plain maps after a cut before every change to the disk, with restarts, transfers, and lost or spoilt files.
`TestACheckpointsImageOutlivesAPowerCutOrAFailureAtEachWrite` does the like for a follower's files.
