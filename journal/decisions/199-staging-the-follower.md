# How does a follower keep up with a national rush hour?

**This still holds.**

## The problem

One goroutine executed a block, waited for its records to be hashed, and then linked and wrote them, while readers waited. An internal study put its ceiling at 430,000 to 600,000 fares a second.
The 64 blocks that are not final were held whole, which at 200,000 a second is 2.4 GB. A restart checked again every signature after its checkpoint.

## What was done

- **Stages.** Executing, building records, and linking them each have a goroutine, and hand on 1,024 receipts at a time. A fourth sends the log to the disk.
  They overlap within a block, and not across blocks, so readers still see a state and a history of one height. A small block starts none.
- **A kept block has no payment's signature or attempt.** Executing it again needs only the verdicts.
- **The log says which blocks had only true signatures,** so neither a restart nor a rebuild checks those again. The checkpoint no longer holds verdicts. A test shows this; it was not timed.

## Measurements

`go test ./internal/follower -run none -bench Rush/4M -benchtime 1x`: 4 million accounts, blocks of 100,000 fares with orders, a tenth declined, and a new seed each run.
It leaves out signatures and sockets, and its CPU includes about 0.4 µs for making the blocks. The builds ran in turn on 6 cores of a Xeon with IFMA, which others were using: the load was 15 to 42 on 32. Each row adds to the one above.

| Three runs each | Thousand fares a second | CPU µs | Disk, bytes | Live MiB |
| --- | --- | --- | --- | --- |
| Before | 482, 522, 572 | 6.3, 6.2, 6.1 | 183.3 | 1,310 |
| [The new history](197-what-a-follower-keeps-of-a-payment.md) | 361, 556, 634 | 6.8, 6.4, 6.0 | **79.6** | 1,315 |
| Stages, and no kept signatures | 613, 606, 618 | 6.5, 6.4, 6.4 | 79.6 | **753** |
| Warming the windows of orders, and a packed checkpoint | 722, 724, 737 | 6.0, 6.1, 6.1 | 79.7 | 756 |
| The state tree in lanes, in a later sitting | **859, 860, 978** | 5.1, 5.0, 4.5 | 79.7 | 888 |
| The same with the stages run in turn on one goroutine | 786, 690, 654 | 4.3, 4.8, 5.1 | 79.7 | 745 |

The 888 MiB is probably a checkpoint that was still being saved when the heap was measured. We did not confirm that.
A first run of the top three rows, at a load of 100, gave 302, 435 and 375 thousand.

| `Rush/30M`: 30 million accounts, blocks of 400,000 | Thousand fares a second | CPU µs | Live GiB | Readers wait, median and longest | Going back 40 blocks |
| --- | --- | --- | --- | --- | --- |
| As the third row, once, at a load of about 60 | 496 | 8.2 | 5.7 | 0.8 and 1.3 s | 12.6 s |
| As the fifth, twice | 814, 795 | 5.7, 5.9 | 4.8 | 0.5 and 1.0 s | 10.6, 12.1 s |

The old code was not run at that size.

## Wrong guesses, and what is left

- **The new history saves disk, and no CPU.** Its second index costs what its smaller records save.
- **The stages alone were at first within the noise.** Settling runs beside them, and hashing the tree took longer than they did. Once that was in lanes they gave about a quarter.
  The last row overstates that a little, since the old code did hash on other cores.
- A fare is executed twice, at about 1.3 µs each before the warming, and that is the floor of a block's time. The rest of the profile at 30 million was 0.36 µs for its ID, 0.47 to link and write it, 0.37 for the indexes, and 0.14 to keep it.
- **At 200,000 a second readers wait for a quarter of the time, and a reorg of 40 blocks stops a follower for over 10 s** before the new blocks run.
- A status costs 11 to 16 µs, of which two fifths is writing addresses in bech32. Searching the newest runs first made no difference that these runs can show, as they have few runs.
