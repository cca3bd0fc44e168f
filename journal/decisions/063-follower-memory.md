# 063: How is a follower's memory bounded?

**This still holds.**

## The problem

P10 says that neither age nor traffic raises a node's memory. We listed all that a follower keeps beyond a block, and wrote a test that compares its live heap after
150 blocks and much later. These are the figures of `BenchmarkAging`, in MiB, with the same test run on the code of protocol 1. There, forced burns stood in for exits.

| | Before | Now |
| --- | --- | --- |
| Two million empty blocks | 4.7 to 56.5 | 4.9 to 5.0 |
| Five million top-ups and withdrawals | 166 to 1,223 | 72 to 75 |
| A 32nd of every lane, for 600 blocks | 254 to 542 | 106 to 107 |

## What grew, and what we did

- **Burns and their tree** went to disk ([062](062-burn-log-on-disk.md)).
- **The table of blocks,** 24 bytes each, was also copied into every checkpoint. Final blocks are now in a file. To tell whether a receipt is on the current chain we used to
  search that table by address. On disk that would be twenty reads, so each receipt now records its height: six bytes more, and one read that is usually cached. We built only this.
- **A waiting entry took 404 bytes,** for it was in both states, and for a while in a recent block. Now they share one slice, and it takes about its own 168.
- **The overview, and every reorg, walked the whole queue.** The overview now has a tally for each block, and a reorg takes back only what its orphans did.
- **Verdicts were forgotten by batch number,** which does not rise if batches keep being orphaned. They now go by height, and a reorg drops those of the reorg before.
- **A follower that starts from a checkpoint** held every burn, its payout and its index entries at once. It now copies 16,384 at a time.
- **Nothing made the index wait for its merges,** so files could pile up on a slow disk.
- **One address could take every event stream, and fill the line for queries.** Both are now shared by address.

## What still grows for a while

With no operator and every lane full, the heap went from 53 to 68 MiB between blocks 150 and 600. That is the queue itself: narrowed shares of Backlog / 2D add up to another Backlog
before the first entry is overdue. That is bounded, but it is more than a tenth. So the narrowed share became Backlog / 8D ([049](049-waiting-entries-capped-or-on-disk.md)), and the same run goes from 52 to 54 MiB.

## Two mistakes in the test

The first version counted the block in hand at the early measurement and not at the late one, which could have hidden 8 MB of growth. The second had the same riders exit and burn at gates.
Their burns failed for want of money and left nonce gaps, 1.5 MB of them. Gaps are state, with a bound of their own for each account, so the test now keeps the two kinds of rider apart.
