# 024: Pebble or sorted runs for a follower's history index?

**This still holds.**

## The problem

A follower has to find a receipt by its ID, and an account's receipts newest first. [The first
version](010-follower-receipts-and-reorgs.md) put one key for each payment into Pebble, and linked
each receipt to its accounts' earlier ones. It was chosen by argument, with nothing built to compare.
A profile of 9 million payments showed 17 s of inserting into Pebble's memory table, on the one thread
that readers wait for, and 15 s more of flushing and compacting. Executing the payments took less.

## The options

There are two questions, so four designs were built, over the same log of 159-byte receipts.

- **Where the entries live.** In Pebble, or in *runs* of our own. A block's entries are sorted once,
  a few blocks make a file, and four files are merged into one. Entries are never changed or deleted,
  and are named by hashes, so a name says which page of a file to read. That needs no filter, no cache
  and no table in memory.
- **How an account's receipts are found.** By *entries* in the same index, two more for each payment,
  or by *links* from each receipt to the one before, with 8 bytes in memory for each account.

Each took ten minutes of the peak: 18 million payments from 4 million riders to 10,000 vendors at Zipf 1.1,
with a sync every 15 blocks. The machine was very busy (load average 45 to 70 on 32 cores), and each design ran once.

| For each payment | CPU µs, log included | Bytes written, beside the log | Bytes kept | Peak MiB of the process |
| --- | --- | --- | --- | --- |
| the log alone | 0.5 | | | 68 |
| Pebble and entries, each block sorted first | 8.1 | 220 | 43 | 201 |
| Pebble and links, as it was | 5.9 | 118 | 18 | 211 |
| Pebble and links, each block sorted first | 2.7 | 96 | 17 | 218 |
| runs and entries | 1.1 | 206 | 55 | 155 |
| **runs and links** | **0.6** | **51** | 18 | 145 |

| Median µs, cached / from the disk | One ID | A rider's history | The newest 100 of the hottest vendor |
| --- | --- | --- | --- |
| Pebble and entries, sorted | 41 / 1,439 | 50 / 2,350 | 106 / 5,360 |
| Pebble and links, as it was | 23 / 360 | 5 / 322 | 38 / 2,118 |
| Pebble and links, sorted | 18 / 942 | 5 / 536 | 39 / 3,373 |
| runs and entries | 42 / 4,145 | 49 / 5,051 | 93 / 8,303 |
| **runs and links** | **9** / 426 | 6 / 485 | 37 / 3,650 |

"From the disk" empties the kernel's cache before each query, but not Pebble's own. Those figures are rough: the
three designs with links do the same reads for a history, and differ by 1.7 times. The cost of the runs is smaller than
the noise in writing the log: a second try gave 0.47 µs without them and 0.45 with.

## The decision

Runs and links. Sorting each block would have halved Pebble's cost with one line, but 2.2 µs is still two thirds of a core at
300,000 payments a second, on a machine that has about one to spare. The price is some 600 lines that are ours to
get right. What makes that bearable is that entries are only hints, checked against the log, and that a damaged page fails its
checksum and costs a rebuild. A random test cuts the power during merges and compares with a map.

Entries for accounts lost on nearly every count, even for the hottest vendor, where a posting list was expected to win. The receipts
themselves have to be read either way, and they are what costs. And a vendor's millions of entries share one name, so they
overflow their page and push their neighbours along, which is probably why even lookups by ID became four times slower. Anyone can cause a
little of that on purpose, by having one failing payment posted again and again. So a search that misses its page doubles its step,
and a crowd of any size costs a few reads.

What links cannot do is jump into the middle of a history by date. Nothing asks for that.

The rivals are in commit `6c1ba80` (`go test ./internal/follower/history/index -run none -bench Rivals/NAME -benchtime 1x`),
and `81af4a4` removed them. Pebble's file system layer stays, because it lets the tests cut the power.

## Memory, and the disk

Through 1,000 blocks of 60,000 payments, which is 33 minutes of the peak played as fast as possible in one process, resident memory
at every hundredth block was between 1,296 and 1,372 MiB, and there were 3 to 13 runs. Only the table of blocks grows, by 24 bytes each.
The disk still grows for ever, by 177 bytes a payment.

[Earlier](016-tap-latency.md) a follower's checkpoint and Pebble's flush were suspected of a bump in the wait of taps every 31 s. Now runs
and checkpoints are written 256 KiB at a time, with rests three times as long as the work, and the log is sent to the disk every 160 KB without
waiting for it. Beside a follower at 30,000/s, a bare sync every 2 ms had a p99 of 1.3 ms while a checkpoint was being written and 1.8 ms at other times.
The machine was too busy to say more than that the checkpoint did not stand out, and the old code was not measured in the same way.
