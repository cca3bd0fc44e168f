# 049: Should waiting entries be capped, or kept on disk?

**This holds in part.** The cap holds. Entries beyond two million wait on disk ([663](663-how-does-a-whole-country-exit.md)).

## The problem

An entry waits in every node's memory until a batch processes it, and with no operator that takes D − 48 blocks. Full lanes for 852 blocks are 63 million deposits and forced requests,
or 10.6 GB in each copy of the state.

## Options

These were reckoned, not built.

| | Memory | Longest that one block's settlement can take | What a stranger can do to others |
| --- | --- | --- | --- |
| On disk, read back from the blocks | None | A hostile operator releases 58 million entries with one `advance`: a minute or so, and the chain waits for it | Stop blocks |
| A hard cap | The cap | The cap | Shut two lanes for most of each deadline, then refill them |
| Shares that narrow at the cap | A little over the cap | The same | Slow two lanes, while the operator is not processing |

We took the third. The disk bounds memory but not the burst of work, and it would have made settlement wait for an archive that may have holes.
With 4,194,304 waiting, each of the two lanes narrows to 582 a block, which over a whole deadline adds at most a quarter as many again.
We first chose 2,330, which doubles the backlog. A follower's heap then grew by 26% after its first five minutes when no operator ran ([063](063-follower-memory.md)).

Exits are not counted and never narrowed. An account has one waiting at most, so the accounts bound them.

A healthy operator processes entries after 64 blocks. A full forced lane, which is free, then holds 2.6 million: under the cap, so it cannot narrow the deposits.

## What it costs

While the operator is down and the backlog is full, a forced payment behind 655,360 hostile accounts may wait until fallbacks open the lane again, up to D blocks, where it would have waited 16.

The entries used to be one slice, which a clone copied at its next append. They are now the runs in which they came, shared by all clones.
