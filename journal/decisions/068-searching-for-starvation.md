# 068: How does the exhaustive search find starvation?

**This still holds.**

## The problem

P1 to P5 fail in one block, so the search of [013](013-exhaustive-search.md) finds a fault within three moves. P9 fails only after
a rider has been passed over more often than there are accounts. Her enemies must keep a lane and its pool full for all that time.
With a share of 1 the pool holds 8, and at the smallest depths an account can exit every 4 blocks, so that takes more than a dozen
accounts and some twenty blocks. No search tries every subset of a dozen accounts in each of twenty blocks.

## The options

1. **Few accounts, and the bound as it is stated.** With three hostile accounts the pool never fills, and even first come, first
   served meets the bound. The check could not fail.
2. **Few accounts, and the reason for the bound.** A block may pass her over only for a full share of accounts that were ahead of her,
   none of them twice and none opened since. That fails in the first block that goes wrong. But it is our own argument, and could be wrong itself.
3. **Many accounts with habits, and few moves.** The crowd floods before every block for nothing, as mining costs nothing in 013. A move changes a habit,
   slips in a transaction or orders a reorg. After the last move the habits go on until she has her money.

We took 2 and 3 together: `model.Wait` checks the reason and the bound, in the search and in the simulation alike. The planted patch
`only-the-bound` takes the reason out, to show that the bound catches bugs by itself.

## The search

The rider follows the wallet's recipe, is last in the genesis so that she loses every tie, and reaches the pool last unless a move makes her early.
Her enemies exit, replay every exit that any fork has held and one that she never sent, open an account, claim every burn (hers too, against the root that goes
stale first), run or stop the operator, and order every reorg. A reorg may start with an old exit, or with one of hers that signs a height far ahead.
Every block is also audited for P1 to P5 and P10, and against the model, whose new rules were written from their description before their code was read.

| Siege | Moves | States | Longest wait of an exit, of a claim | States with one more move |
| --- | ---: | ---: | --- | ---: |
| exits | 3 | 12,499 | 9, 3 | 119,860 |
| exits and deeper reorgs | 2 | 7,145 | 2, 2 | 81,588 |
| second round | 2 | 4,496 | 8, 2 | 46,991 |
| an earlier exit and no operator | 1 | 638 | 8, 1 | 13,071 |
| newcomer | 2 | 6,850 | 3, 1 | 96,272 |
| claims | 2 | 1,957 | 1, 3 | 41,965 |
| hoarded claims | 1 | 138 | 1, 3 | 3,466 |
| a crowd | 1 | 5,189 | 21, 2 | not run |

The waits of 8 and 9 are behind an earlier exit. The crowd's 21 is of a bound of 23. The last column is `-siege.moves 1`.

## What was wrong

The model and the code agreed on every rule but details that the description had left open: the bytes of a burn, that a root is good for 43,200 blocks *after* the last header
that recorded it, and that the fee account is opened at genesis. The model was changed to match. Reading the pool against P9 found three faults, all in what a
reorg leaves behind. Each was first shown by a script at the end of `testdata/turns.txt`, and mended in "chain: a reorg leaves nothing in the pool that no block will take".

- An orphan that was merely early went back into the pool unscreened, for 16 blocks. Eight postdated exits with low turns kept a rider out
  until block 19, of a bound of 11, and no block took anything. Her own postdated exit did the same by superseding hers.
- A claim against a root that was not yet recorded has no proof to check, and held its burn's one place for as long.
- A request that waited in the pool and was also mined by a reorg went on waiting. Behind a crowd it outlived the chain's memory of it, and was queued twice.

The search as first written missed all three, because its reorgs injected only what had once been valid. It now finds the first, and so does the simulation.

## Limits

The bound on a claim assumes that a proof outlives the wait, so the sieges scale its lifetime to just above the bound, and not to nothing.
The order of forced requests, transfers and deposits is shown by scripts, and not searched: P9 promises nothing for them.
