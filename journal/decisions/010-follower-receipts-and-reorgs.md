# 010: How does a follower store receipts that a reorg may orphan?

**This holds in part.** The one log of all forks holds. Its format has changed ([197](197-what-a-follower-keeps-of-a-payment.md)).

## The problem

A follower has to say what became of any request, list any account's history, and
stream events. At peak that is 60,000 receipts a block, and 3.8 million of them lie
in the 64 blocks that are not final. The newest 40 blocks can vanish.

The hard requirement is the stream. Whoever was shown a deposit must be told if a
reorg takes it, even if they were not connected, even if there were several reorgs,
and even if the follower restarted in between. The base chain cannot help: it serves
only the fork that won.

## The options

**A. Final receipts on disk, the rest in memory, and a side store for orphans.** This
was the first plan. It means three stores with a lookup path each, a hand-over from one
to the next at every block, and a rule for when orphans may be forgotten. At the size
that a record came out, 159 bytes, the unfinal ones alone would be 580 MiB before any
index.

**B. A numbered log of events, with retractions written into it.** Subscribers only
read forward, which is attractive. But the numbers mean nothing at another follower or
after a rebuild, and every payment is written twice, as posted and as final.

**C. One append-only log of every block that was ever seen, on any fork.** Which blocks
are the chain is a small table in memory. Nothing is deleted, and nothing moves when it
becomes final: a receipt's tier is its height compared with the tip's.

Only C was built, so the comparison is by design and not by measurement.

## The decision

C, because the awkward cases stop being cases.

- **Two tiers, no undo.** The final state has the Merkle trees, and its roots must equal
  those in every header, or the follower halts. The posted state is at the tip. A reorg
  clones the first and runs forward, with each batch's signature verdict remembered.
  Until it is back at its old height the follower reports its old tip, and answers only
  for what is settled. A restart is the same thing, 64 blocks deep.
- **One index key for a payment**: 8 bytes of its ID and the address of its record. The
  key is only a hint, checked against the record and the table of blocks. So a reorg
  deletes nothing, Pebble needs no write-ahead log, and a hit in a block that is off the
  chain is exactly what `reverted` means.
- **Histories cost no keys.** Each record points to the previous one of its sender and of
  its payee. Memory holds one address for each account, and a reorg follows the same
  pointers backwards.
- **A cursor is a block's hash and a count of its records.** If that block is off the
  chain, the stream walks down its parents, taking records back, and then up the new
  fork. The follower keeps nothing for a subscriber, so the code that serves a connected
  one is the code that serves one that was away, and any follower can take the cursor up.
  One that never saw the block sends `void_above`, at most 40 blocks lower, and repeats
  what came after.
- **Crashes.** Every 30 s the log and the index are synced, and then a checkpoint is
  written. On start, whatever follows it in the log is indexed again. If anything fails
  its checksum, the follower keeps the sound part of the log and replays from the genesis.

## What the obvious version gets wrong

These were found while designing. Each has a test that fails if the guard is removed.

- *A block that is not on my chain is an orphan.* Not if I am the one who missed the
  reorg. The cursor carries the fork number, and a follower that is behind it waits.
- *One place in the chain is enough for a cursor.* The new fork's blocks make the same old
  blocks final, so finality would be announced twice. It has its own place, which never
  goes back, and a void marker never reaches below it.
- *A checksum on each record finds the end of the log.* After a power cut there can be a
  hole with whole blocks beyond it. Once the hole is written over, those would pass as the
  continuation, with links into records that no longer exist. So each block's seal holds
  a checksum of the entire log before it.

## Measurements

`go test ./internal/follower -run none -bench . -benchtime 1x`, with 4 million accounts and
`GOMAXPROCS=4`, on a 32-core Xeon that was busy with other work (load average about 50).
Signature checks and sockets are left out.

| 150 blocks of 60,000 payments | |
| --- | --- |
| execute, record and settle one block | 304 ms median, 636 ms at worst |
| live heap, and peak resident memory | 876 MiB, 1.9 GiB |
| statuses of old payments, in calls of 4,096 | 73,000 a second |
| going back 40 blocks, before the new ones run | 0.8 s |
| a checkpoint, which is written in the background | 0.8 s |

| 1 million forced burns | |
| --- | --- |
| the slowest block | 510 ms |
| live heap, and peak resident memory | 794 MiB, 2.4 GiB |
| all the claims, by ID, in calls of 4,096 | 9.5 s |

## The price

The log grows by 4.8 MB a second at peak, about twice the posted data, and is never
pruned. Records hold full keys; account numbers would roughly halve them. Readers wait
while a block is applied, and about half of that time is Pebble inserting random keys.
Every subscriber reads every record, whatever its filter, so there may be 1,024 of them
and at peak far fewer would keep up.
