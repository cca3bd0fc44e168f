# 101: A run of one minute hid the base nodes' signature checks

## The problem

At 30,000/s for 60 s, `4096844` had a p99 of 9.0, 7.8 and 8.0 ms, and `f85f7f1` had 10.0, 9.8 and 9.8, in turn on one 32-core EPYC. The p50 was the same.

## The cause

Base nodes used to check a batch's signatures 40 blocks after it was posted, which is 80 s. In a run of 60 s they checked none until the last tap had been answered.
Now they [check them at once](../decisions/057-batch-space-in-a-block.md), so three more cores are busy for three quarters of each block. Under a lasting load they always were.

Throwaway builds stopped once the taps were answered. One could skip the base nodes' checks. All but the last row ran on one machine.

| | p99 ms |
| --- | --- |
| `4096844`, two runs of 30 s | 9.7, 8.5 |
| The new code, two runs of 30 s | 13.9 while the host took cores, 10.4 |
| The same without the base nodes' checks | 7.6, 8.4 |
| `4096844` for 120 s: each 10 s of the first 80 | 7.2 to 8.1 |
| **The same run: each 10 s of the last 40** | **9.7 to 10.8** |
| The new code for 120 s: each 10 s of the first 90 | 9.0 to 10.0 |
| The same run: the last 30 s, in a run whose cores waited 239 s for the host's | 304, 310, 56 |
| That run again on another machine: each 10 s of the first 80, and of the last 40 | 9.7 to 12.9, and 9.7 to 11.2 |

Nothing was changed. **Compare commits with runs of five minutes,** as [the documented command](../../docs/performance.md) does. A shorter run also ends before any of its payments is settled.

## Wrong guesses

- **The listener, admits and the load generator's larger heap.** With all of them and without the checks, the p99 was the old one. The load generator collected no garbage during the taps.
- **A burst as each block arrives.** The tail is level for the 1.5 s that the checks take. On a slower machine, taking turns block by block, the p99 was 14.2 ms as it is,
  14.5 with the checks begun 400 ms later, and 13.9 with them spread over the block. With the followers' spread too it was 13.0. That is within that run's noise, in which
  even skipping the checks gave 15.6, and followers would answer later.
