# 660: What does the bridge keep of an account?

**This still holds.**

A study of scale found that an account which a deposit had opened cost a base node 415 bytes, against a floor of 97. The bridge had 290 of them: the key in two directories,
a row of funds and 56 bytes of turns, all at the tip and again at the fixed block. A reorg or a snapshot cloned all that, and the next deposit copied every key.

Yet the bridge knows almost nothing of most riders. A till opened the account in some block, and she has no base money.

## What was built

- **One numbering.** Every rollup account has a base account, and no rule reads a base account's index. So funds go by the rollup's index, whose keys the process holds once.
  Only accounts with no rollup account need a key of their own. They lie in a B-tree that is copied on write, and leave it when a deposit opens them.
- **Records of a few bytes,** 64 to a bucket that never changes. Turns are distances from the height at which the bucket's first account was opened, so a new account's record is empty.
  Funds that are as in the genesis have none either. Windows of over 11 gaps stay unpacked in the tree, so that a look at one costs no more than before.
- **The tip is two maps** of what the last 40 blocks changed, over the fixed bridge's own rows. The fixed bridge still replays each block. When it packs the result, the tip drops what it has not
  changed again, and first compares the two. A reorg starts with empty maps.
- **On version 5 a snapshot writes the buckets as they are,** after the rollup's checkpoint, whose keys it uses. Below that a peer may run the last release, so the old form is written, with the base accounts in another order.

## Figures

`BenchmarkOpenings` opens 2 million accounts in full blocks, and then sends as many top-ups at random. It has the chain alone: no signature, settlement or disk. Three runs each in turn, on six cores of an overloaded EPYC.
The bytes include about 70 MB that does not grow with the accounts.

| | Before | Shared keys alone | With this too |
| --- | --- | --- | --- |
| Bytes an account, opened | 381 | 272 | 74 to 76 |
| After the top-ups | 380 to 382 | 273 | 81 to 83 |
| The chain's part of a snapshot, bytes an account | 76 | 76 | 3 |
| Taking one, ms | 2.6 to 3.9 | 0.15 to 0.20 | 0.04 to 0.06 |
| A reorg of an empty block and the next opening, ms | 16 to 25 | 1.0 to 6.1 | 0.3 to 0.5 |
| Openings a second | 60,000 to 105,000 | 123,000 to 132,000 | **93,000 to 107,000** |
| Top-ups a second | 66,000 to 76,000 | 85,000 to 109,000 | 94,000 to 115,000 |

This change alone, over the old directory, took 4 million accounts from 362 bytes to 115, in one run each. The reorg then still copied the keys.

**It costs a fifth of the pace of openings.** The tip's map holds 40 blocks of them, so each is a miss in the cache where it was the next row of a page.
A full lane of the default genesis is 16,384 a second. A reorg still takes time for the transactions of the blocks that it replays.

## What it cost full lanes

The first version was not tried with every lane full until it had landed, and that was a mistake. `BenchmarkFullLanes` at a sixteenth of full size, 140 blocks, one profiled run of each:

| Seconds of the applying goroutine | Submitting | Making blocks | Replaying the fixed one | Packing, longest job |
| --- | --- | --- | --- | --- |
| Before, three runs | 3.7 to 3.9 | 2.4 to 2.7 | 0.9 to 1.1 | |
| Go maps, with packing in four jobs where it was one | 5.1 | 4.4 | 1.6 | 0.5 |
| And reading 32 transactions' accounts ahead | 4.9 | 4.0 | 1.5 | 0.5 |
| **And flat tables** (`probe.Map`) | 4.3 | 3.6 | 1.3 | 0.4 |

A Go map of millions misses the cache three times for a key, and cannot be prefetched. Prefetching the keys alone gained nothing.
**So full lanes still take about 30% longer than before.** At this size the old pages were small enough to be partly cached, and full size was not run. The figures for openings above are from before these three changes.
After them, one run of 12 million accounts gave 47 bytes an account with its key, 50 after the top-ups, and 106,000 openings a second. A snapshot took 0.04 ms, and the reorg and opening 0.6. The slowest full block took 0.5 s.

## Not built

| Option | Why not |
| --- | --- |
| The turns in a mapped file, as the study had it | At 0 to 12 bytes an account there is little left to move. A block of exits would read 40,000 cold pages |
| Pages that are copied on write, with no overlay | In a mass exit every page changes in every block, so the tip would be a whole second copy |
| A second directory for base accounts | A rider who is paid first and deposits herself would have her key twice for ever |

## The checker

`TestTheAccountsAreThoseOfAPlainModelThroughReorgsSnapshotsAndRestores` compares every account after every step with maps and the rollup's table, which shares no code with the bridge's funds.
It has reorgs, all three forms of snapshot, clones, and snapshots that are written while the chain goes on. It also predicts each refusal of a transfer or deposit.
