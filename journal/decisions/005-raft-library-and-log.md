# 005: Which Raft library, and which write-ahead log?

**This still holds.**

## The problem

Two very different users need the same guarantee. The sequencer makes thousands of small
proposals a second, each with a rider waiting on it. The base ledger makes one of several
megabytes every two seconds, and now and then one of hundreds. Both must be safe when a disk
comes back old (entry 006), and both should run inside a seeded simulation one day.

## The library

A trial before any code was written, with three replicas on one disk and 5 KB every 2 ms:

| | p50 ms | p99 ms |
| --- | --- | --- |
| etcd's Raft, with a bare log file | 1.7 | 7.7 |
| HashiCorp's Raft, with BoltDB | 3.1 | 6.7 |

Speed did not decide it. etcd's library is a state machine with no goroutines, sockets or
files, so every message passes through our hands. The restart rule needs that, and so does a
simulation. The price is that storage and transport are ours to write.

## The library never sees a command

It copies each proposal, and it reads the log by a synchronous call, on the goroutine that
also sends heartbeats. So either the whole log stays in memory, hundreds of megabytes of it, or
a slow follower makes the leader read its disk between two heartbeats.

We give it stand-ins instead: the real term and index, and one byte of padding for each KiB of
the command, so that its flow control still works. The real entries live in our own log, which
keeps 32 MiB of written commands in memory and a file offset for the rest. Whichever goroutine
sends or applies an entry reads it back. Two commands of 512 MiB, over TLS on a heavily loaded
machine, committed in 3.2 s and 3.6 s without an election.

That padding first had a gap: a command under 1 KiB weighed nothing. To catch up an empty follower
on 300,000 commands of 300 bytes, the leader made all the messages in one step, which held its lock
for 53 to 262 ms, against an election timeout of 160. With four more bytes in every stand-in the
longest step was 7 to 12 ms (three tries each, on the core alone, at low priority on a shared machine).

We also keep the election timer. The library's draws from `crypto/rand`, which no seed repeats,
and waits between one and two timeouts. Ours waits one, and gives the survivors turns two
heartbeats apart so that they do not split the vote.

## The log

Segments of checksummed records, one `fdatasync` for whatever arrived during the previous one.
How a segment gets its blocks matters. 2,000 writes of 5 KB each, interleaved on one ext4 disk:

| write and sync | p50 ms | p99 ms |
| --- | --- | --- |
| a growing file | 0.32 | 1.67 |
| after `fallocate` | 0.26 | 1.17 |
| over zeros written beforehand | 0.15 | 0.73 |

So the next segment is filled with zeros in the background, which doubles the bytes written.
End to end we could not show the gain: the machine was busy, and runs of the same build differed
more than the two builds did. It deserves another look on a quiet machine at ten times the load.

A disk may write the sectors of one batch in any order, so a good record after a bad one does
not prove corruption. Each record therefore says where its batch began. A good record of a
*later* batch does prove it, and the node stops. Damage to the very last batch looks just like a
torn write and is cut off; that leaves a slightly old disk, which the restart rule covers.

Snapshots are synced a megabyte at a time, with a rest as long as the sync took. We had three
members on one disk each write 400 MB about every four seconds, under 5,000 proposals a second, while other
work kept all 32 cores busy. Commits had a p99 of 10, 66 and 92 ms in three paced runs, and of 123
and 150 ms in two unpaced ones. A snapshot took 1.1 to 3.4 s instead of 0.2 to 0.8 s. Pacing helps; whether it
helps enough is not settled by numbers this noisy.

## Where it stands

One run of each benchmark in `internal/replica`, on the same machine when it was quiet; three
members in one process, on loopback and one disk, without TLS:

| | p50 ms | p99 ms |
| --- | --- | --- |
| 5 KB every 2 ms | 1.0 | 1.8 |
| 600 bytes, 5,000 a second | 0.5 | 1.8 |
| 8 MiB every 250 ms (30 of them) | 20 | 30 |
| from stopping the leader to the next commit, timeout 150 ms (30 times) | 162 | 165 |

With the machine oversubscribed, the p99 of the second row was between 6.5 and 62 ms.

## Left open

A member applies only what is on its own disk. A leader with a slow disk is therefore slow even
when both followers are quick, and one whose disk hangs without an error goes on sending
heartbeats and is not replaced.
