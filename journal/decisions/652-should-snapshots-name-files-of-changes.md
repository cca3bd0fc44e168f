# 652: Should snapshots and checkpoints name files of changes?

**This has been replaced.** This design was built in another form ([730](730-what-should-a-snapshot-write.md), [731](731-how-does-a-sequencer-skip-to-a-checkpoint.md)).

**Yes.** [730](730-what-should-a-snapshot-write.md) and [731](731-how-does-a-sequencer-skip-to-a-checkpoint.md) say what was built in the end. This is the design, and what its lack costs at 200 million accounts. Sizes and times are arithmetic from [651](651-how-do-two-states-share-their-accounts.md).

## The problem

| | Today |
| --- | --- |
| A base node's snapshot, a follower's checkpoint | 12 GB each time, of which 6.6 are keys that never change. A follower begins the next 30 s after the last |
| A replica's restart | 19 s of eight cores, and its disk. It then redoes up to 12 GB of changes ([297](297-writing-the-final-state-once.md)), and runs what is not final at about 2.5 µs a fare. That is minutes, against a target of 30 s |
| A running base node that is sent a snapshot | It holds its old rows and tree until the new ones are read: 7 GB more |
| A follower that syncs from a checkpoint | It now decodes that as it arrives, but on one core, and starts again if a node fails |
| **A sequencer that skips to a checkpoint** | The leader holds its bytes, its state and the old one, and every replica stages the bytes through the log. **That does not fit in 32 GB** |

## The design

- **Keys:** files of 128 pool pages, written once. A state names them by hash, and has its tail inline.
- **Rows:** a file for each run of 4,096 pages, in the packed form, and one file of changed rows for each snapshot. `TakeChanged` already lists those. A row is about 30 bytes, and needs no execution.
- **Merging:** each snapshot writes a few runs anew, in turn, and a file of changes goes once every run is newer. So there is no moment at which everything is written, and a restart reads at most a fixed share more than the state.
  To write a page's file at each packing would be simpler, but is 500 bytes a fare.
- **Pieces:** a run is a subtree of the state tree, so a peer can check it against a header by itself, with one path. It then fetches runs from several nodes at once, and a false one never reaches the pool of keys.
  Keys of waiting deposits are under no root, and come from the queue.
- **The sequencer's log** names the checkpoint by its commitment, and each replica fetches it for itself.

Raft's blobs give base nodes and replicas the files, and their transfer. A follower needs a directory of its own for them. Every older format must go on being read.
