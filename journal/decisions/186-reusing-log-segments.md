# Can the log's segments be reused, and not zeroed?

**This still holds.**

## The problem

A sync is quick only if it changes no metadata, so each segment was filled with zeros before it was used. That wrote the whole log twice, on six nodes.

## What reuse has to answer

A pruned segment becomes a spare, and is written over. Three things can go wrong.

1. **An old record is read as new.** It cannot be: a header's checksum already covered the segment's number.
2. **An old command is read as a record.** A tap has 24 bytes in a row that its sender chooses, and segments' numbers can be guessed. One false header beyond the
   log's end makes recovery call a clean tail damage, on every replica at once. So a reused segment has a random salt of 64 bits, without which no header is valid.
   `TestAnOldCommandCannotPassForARecord` fails without it. The released program cannot read a salt, so level 1 still zeroes.
3. **The kernel reads before it writes.** Part of a page that is not in memory has to be fetched first, and zeroing had kept the pages there.
   So a batch that begins a page writes all of it.

Damage is told from a torn tail as before, by a valid header of a later batch.

## Figures

`go test ./internal/raft/wal -run xxx -bench Write -benchtime 2000x -count 3`, on ext4. The bytes are `write_bytes` of `/proc/self/io`, and were the same in each run.

| Bytes written for a synced batch of | 3,000 | 10,000 | 40,000 |
| --- | --- | --- | --- |
| zeroed | 9,302 | 24,719 | 84,122 |
| reused (one run) | 7,205 | 16,257 | 50,180 |
| **reused, the last page in a write of its own** | 7,205 | 14,213 | 44,237 |

We had not expected the middle row. The kernel caches a long write in large pages, and the next batch dirtied the whole of the last one.
What is left is one page for each sync, which only fewer rounds can save.

A sync took 191 to 471 µs zeroed and 250 to 584 reused, on a machine too busy to tell them apart.
