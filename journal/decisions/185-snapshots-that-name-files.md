# How can a snapshot name a file, and not copy it?

**This still holds.**

## The problem

A replica's snapshot held every batch that was not final, and the last 22 Mi attempts. So each payment was written again with every snapshot for the next two minutes,
and its attempt for twelve. An internal review measured 570 to 717 bytes written by a replica for a payment of 84, in a window with one snapshot.
Snapshots were also too dear to take often, so a restart had a long log to replay.

## Options

These were argued, and only the last was built.

| | Against it |
| --- | --- |
| The machine keeps its own files, and fetches those that it lacks after a restore | A second protocol between peers, and a state in which a replica has acknowledged a snapshot that it cannot use |
| One file for each batch, named by its ID | Twenty creations, syncs and deletions a second at 100,000/s. Each is a commit of the file system's journal, on the log's disk |
| Batches reach the disk only when a snapshot is taken | They stay in memory until then, which is a third of their life, and are written in a burst |
| Replicas agree on the files' names and bounds | The layout becomes replicated state, and a snapshot has to name the part of a file that is still growing |
| **A machine holds blobs, and only Raft's store knows where they lie** | Chosen |

## How it works

`Keep` takes bytes and returns a handle at once. A worker appends them to `raft-blobs-N`, and lets go of the memory. A snapshot begins by attaching a list of handles.
On the store's own disk that closes and syncs the open file, and writes 16 bytes for each blob. Anywhere else it copies the bytes in.

- **A transfer is still one stream,** so the transport has no new message. The receiver puts the blobs in files of its own before it acknowledges.
- **Snapshots of two replicas are still equal, byte for byte,** once they are copied out. The simulation and the twin tests compare them as before.
- **No file is ever recovered.** One that a snapshot names was synced and closed first. Any other is deleted, and replaying the log keeps its blobs again.
- **Each 4 KiB has a checksum,** which covers its place. It is checked when it is read, so a restart does not read what it does not need. Damage stops the node, as in the log.

The hard part is deletion. A file that no snapshot names may hold blobs that were kept after the last one was taken. Snapshots are taken one at a time, so
a file that was closed before snapshot n was *saved* has only blobs that snapshot n+1 could have named. That needs no word from the machine.

A replica that is behind is sent every blob, even if it has some. It gets a snapshot only when it lacks over 256 MiB of log, so it has at most part of them.
