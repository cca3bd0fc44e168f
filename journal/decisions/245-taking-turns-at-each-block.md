# 245: When in a block's time should a node do that block's work?

**This still holds.**

## The problem

Every node began as soon as the block came. In the profile of [244](244-what-stalls-the-national-rush-hour.md), base nodes, followers and the replicas' audits took 12 cores for a third of each block, and next to none for another third.
Each was already held to about one core for each kind of work. It was their sum that filled the machine, and the taps' own threads then got a fifth less time than they needed.

## Options

Both were switched on and off every 4 s within one run, so that both sides met the same host. The runs had 16 cores of an EPYC with IFMA, whose other 16 were busy and shared the disk:

```sh
kestrel-lab bench --accounts 6000000 --gates 9000 --rate 60000 --duration 112s --block-time 1s --declined 0.1
```

The figures are from seconds 66-110, when every node does all its work. Each is **one run,** of 16 to 18 seconds a side, and both were `ok`.

| | Each second's p99, ms: the least, the median and the most | Cores for blocks' work, at the worst twentieth of a block |
| --- | --- | --- |
| Seed 12, as it was | 44, 130, 217 | 7.6 |
| 1. Verifying and auditing rest after each job for as long as it took | 37, 88, 196 | 6.9 |
| Seed 13, as it was | 38, 88, 153 | 7.3 |
| 2. Members take turns to verify, to settle and to audit (chosen) | 21, 33, 56 | 5.7 |

With 2, a member waits one, two or three times as long as the work took last time, by its number. It never waits so long that the work would reach the next block, and it stops waiting when one comes.
So a light chain and a node that is behind both go on as before, and there is no setting. A sudden heavy block can lose less than one block's time, once, of the 24 that settlement has to spare.

A fixed share of the block's time was not built: a chain of long blocks would wait minutes to do a millisecond's work.

Followers take no turns. Riders wait for what they execute, and their readers wait while they do. They are now the peak.

Where each node has a machine to itself this gains nothing.
