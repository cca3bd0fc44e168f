# N580: a restart believed pages whose write had failed

## How it showed

An internal review put a base node on ext4, on a thin volume whose pool ran out for a moment. The node stopped, as it should, and was started again, as the shipped unit does after 2 s.
It served and committed. After a clean reboot its log was corrupt, and it would not start: 3 runs of 3. Members that share a storage pool can all be hit at once, and show it only at the next power cut.

## Cause

Linux reports a failed write to one sync, and marks the page clean. It stays in memory, so recovery read it, and recovery's own sync wrote nothing. The node then appended behind a hole.

Looking for the rest of the kind found a second way in, with no restart. A node that stops for a failed sync closes its burn log, and closing syncs again. That sync succeeds, so the log's head recorded
burns as durable that were not. The archive, which two goroutines sync, and a follower's history could believe a second sync in the same way. Raft's log and the receipts already took care.

## Fix

| Option | |
| --- | --- |
| Each store evicts its files before it recovers | Four lines for Raft's log, and the script passed. But there are eight stores, one of them Pebble's, and the next would have to remember it |
| Evict a file when its sync fails | A process that is killed between the failure and the eviction leaves the pages there |
| Direct I/O | Aligned buffers in every store, and not in Pebble |
| **Evict every file of the directory when it is locked** | One place, which every role passes before it opens anything |

`disk.Lock` does the last. It first writes each file back, since a dirty page cannot be evicted. And `disk.Fuse` makes a failed sync permanent for the life of a store.

## Cost

A restart reads its snapshot and log from the disk, as after a reboot, and opens each file once. Neither was timed.

On macOS nothing is evicted, and it need not be. By its source (`cluster_ioerror` in xnu-12377), a page whose write fails is left as it was, still to be written, or is dropped if the device has gone.
So a start there syncs each file, and fails if it cannot. That was compiled, and could not be run.

## Tests

`TestAfterAFailedWriteANodeReadsWhatTheDiskHas`, on a real ext4 with a real failure, and `TestCloseDoesNotVouchForBurnsWhoseSyncFailed`. The review's script, on a whole node, now ends with a sound log.
