# What does a replica keep of a payment, and where?

**This holds in part.** Batches as files hold. The stored attempts are gone ([511](511-where-is-a-verdict-made.md)).

## The problem

A payment that was not final took 178 bytes of a replica's memory: its batch, 56 in the table of IDs, and 32 as a passage. Every snapshot copied the first and the last.
A restore executed and hashed them all on one core. And passages were kept by count, so the promise of ten minutes held only up to 31,600 admits a second.

## What was chosen

All of it is at level 2. The entry that raises the level moves what the machine holds into [blobs](185-snapshots-that-name-files.md), and the next snapshot replaces the old one.
A crash before that finds the old snapshot and the same entry.

| For a payment | Memory | Disk, once |
| --- | --- | --- |
| its operation | until a worker has written it | about 90 |
| its ID, position and attempt, until it is final | 56 | 9: the ID is hashed again from the operation |
| its passage, among the last 22 Mi | 2.25 | 20 |

- **The table of IDs stays in memory, whole.** With only its slots there it would take 8 bytes. But anyone can send posted payments again, and each would then be a read on the goroutine that executes.
  A shorter ID was rejected too: a payer who finds two payments with one ID has the dearer one confirmed for the price of the cheaper.
- **Passages can go to disk,** since nobody but a gate knows an attempt. A full volume is sorted, and two bytes of each entry stay in memory. An admit that has no passage causes a read once in 190 times.
- **The unsafe state is not in the snapshot.** It would spare a restore most of its work. But capturing it makes taps copy each page of accounts that they touch, 720 MB at 30 million accounts.
  So a restore executes the batches again: one core moves balances, while others read, decode and hash.
- **The final state is packed** as it lies in memory. We had overlooked this: with orders, the state had become most of what was left.

| `go test ./internal/rules/account -run xxx -bench Encodings -benchtime 5x -count 3` | Bytes for an account | To write, ns | To read, ns |
| --- | --- | --- | --- |
| listed | 45 | 245, 212, 209 | 615, 636, 671 |
| packed | 20 | 39, 37, 37 | 94, 92, 84 |

## The attempt that paid, for a day

A ticket lives for a day. Passages for that long would be 6 GB on each replica at 300 million fares, and 170 GB at 100,000 a second. The posted batch has the attempt already, encrypted.
So the count stays, and the machine knows the highest expiry that a forgotten passage can have had. A live ticket at or below that is `spent` only once a follower has looked in its batch.
If no follower can say, the answer is `outcome_unknown`, where it used to be a `spent` that could be false. Newer tickets are answered as before, with no follower.

## Figures

`GOGC=50 go test ./internal/sequencer -run xxx -bench SteadyLoad -benchtime 1x`: one real replica, 4 million accounts, and 30,000 admits a second in 1,000 commands.
Each row adds to the one above. **Each is one run, on six cores of a machine whose load was 27 to 170,** so only the large differences mean anything. A restart leaves out reading the genesis.

| | Bytes written for a payment | Live heap, MB | Restart: median, worst of 3 | The same in a rebase |
| --- | --- | --- | --- | --- |
| before | 772 | 1,604 | 13.9, 15.3 s | 22.0, 25.0 s |
| [reused segments](186-reusing-log-segments.md) | 489 | 1,611 | 12.5, 14.7 | 19.7, 22.4 |
| blobs and the packed state | 568 | 1,014 | 7.8, 8.9 | 16.6, 23.6 |
| [packed and prepared taps](188-preparing-taps.md), and a restore that decodes once | 438 | 1,012 | 3.5, 3.8 | 7.4, 9.8 |
| [snapshots in a rebase too](153-when-to-take-a-snapshot.md) | 386 | 1,013 | 3.5, 3.7 | 4.5, 5.1 |

- **Blobs saved no bytes by themselves,** which we had not expected. Snapshots are spaced by how long they take, so cheap ones came every 12 s, where dear ones came every 100. They bought the restart.
- The last row's bytes are noise, and no gain. Each sync writes a page again, up to 137 bytes a payment here, and a busier machine makes fewer syncs.
- Of some 400 bytes, 92 are the log, 120 the blobs, and the rest those pages and the state. At 100,000 a second arithmetic gives about 350, so three replicas alone take 1,000 of the 1,500 that a whole cluster was to write.
- The heap grew by 97 bytes for each of the 3.84 million that were not final. By the sizes above 58 of those follow the payments. The rest should be the log's cache, the volume that is being filled, and accounts' first gaps.
- **The goal of 3 s is missed.** A restore takes about 2 s, of which one core spends 1.1 moving balances. The rest is opening the log and replaying a second or two of it. More snapshots would trade bytes for that.
