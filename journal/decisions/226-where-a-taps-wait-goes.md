# 226: Where does a tap's wait go?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

At 30,000 a second the p50 was 1.5 ms worse than a67a205's, and the p99 was 12 ms against a target of 7 ([205](205-how-near-is-the-national-rush-hour.md)).
The suspects were the pacing of rounds, the collector, the disk, and the gateways' allocations.

## What was tried

A throwaway build of 67cda4a8 had a switch for each rival, finer histograms, and a generator that stopped when the load ended, **so these runs have no audit.**
They have 4M accounts, 9,000 gates, 500 ms blocks and 46 s of load, on a quiet 32-core EPYC without IFMA. Each is **one run.** The waits are from seconds 2-17, before any
block is settled, and from seconds 34-46, when every node does all its work. The processor time is from the second span. The two sittings differ by more than most rivals do.

| 30,000/s, each change alone | p50, ms | p99 | Servers, µs | Commands a second |
| --- | --- | --- | --- | --- |
| *First sitting:* as it was | 5.3, 5.1 | 11.4, 16.9 | 271 | 793 |
| The coalescer sleeps in the kernel, not on Go's timer (the host was busy) | 6.6, 5.9 | 14.1, 13.5 | 297 | 839 |
| No coalescing | 5.0, 4.6 | 11.0, 12.8 | 285 | 1,376 |
| That, and a group each half millisecond, much as in a67a205 | 3.9, 3.8 | 10.0, 10.6 | 314 | 2,412 |
| No collector, in any process | 5.8, 6.3 | 13.1, 48.4 | 328 | 780 |
| All files in memory | 4.8, 4.9 | 10.3, 12.5 | 254 | 724 |
| *Second sitting:* as it was (the host was busy) | 6.1, 6.2 | 13.1, 39.5 | 314 | 795 |
| Ordinary time slices | 5.6, 5.6 | 12.6, 18.3 | 283 | 795 |
| Huge pages for Go's heap | 5.2, 5.5 | 10.5, 17.6 | 286 | 797 |
| A and B, below | 5.5, 5.0 | 11.4, 12.0 | 287 | 826 |

| 90,000/s, second sitting | p50, ms | p99 | Servers, µs | Generator, µs |
| --- | --- | --- | --- | --- |
| As it was | 11.0, 14.6 | 61, 100 | 215 | 55 |
| Huge pages | 9.8, 11.0 | 19, 34 | 206 | 47 |
| A. Whoever calls a `parallel.Workers` takes jobs too | 11.1, 13.1 | 33, 54 | 209 | 55 |
| A, and B. The sweep counts its reading as part of its millisecond | 8.6, 9.9 | 20, 41 | 207 | 52 |

With 30M accounts, 18,000 gates, 1 s blocks and 50,000/s, huge pages left the servers at 271 µs and took the generator from 53 to 50.
The p99 went from 31 to 13 ms while the heaps first grew, and from 18 to 20 afterwards.

## What that shows

- **The p50's loss is the price of [166](166-what-a-round-costs.md).** Undoing its two paces gives back 1.3 ms, and costs 43 µs.
- **The p99 is neither the disk, the collector nor the pacing.** It stayed at 10 ms or more without each. A commit takes 1.0 ms of the 5.1, the rest of the gateway's time 2.4, and the way in and out 1.7.
- **Threads wait for a core on a machine that is two thirds idle.** By the kernel's `schedstat` they were runnable and not running for 50-70 µs at each switch: 41 µs a payment in the gateways and 63 in the sequencers.
  A round has some 50 switches. Our guess is that waking a halted virtual core is slow, and that the tail is those waits piling up. Their distribution was not measured.
- Go's monitor thread takes 16 µs a payment at 30,000/s, and 3 at 90,000.
- The baseline echo's 300 ms at 100,000/s was not a busy host, as 205 guessed. One goroutine sent all the pings, and it manages some 60,000 a second. Now as many send them as send taps.

## The choice

- **B.** The sweep rested for a whole millisecond after it had read. So more load made a longer period, a larger group, and a longer time to verify it. Beside A alone it gains 2.5-3 ms at 90,000/s.
- **Commands are spaced beyond a millisecond only from 160,000 taps a second,** not from 80,000. [035](035-one-machine-throughput.md) put that spacing at 1.5 ms for 3 µs,
  and the rows above give 600 µs for one more round, which is 2 µs a payment at 100,000/s. It was not timed alone today.
- **A group looks only at the front of the uplink's backlog.** An internal review found that each looked at all of it. A test counts the looks; it was not timed.
- A shows no gain in the p50, and is left out.
- Huge pages are left out. They halve a miss here, from 500 to 260 ns in 1 GiB, and the first span's p99 was better in all three pairs. But the servers' time hardly fell, touching a fresh one stalls a thread for 2-6 ms,
  and Go's heap can be given them only by a trick: allocating gigabytes, advising the kernel, and freeing them. Where the system gives them to everyone, nodes have them already.

The next thing to try is fewer threads on a tap's path. Nothing that was tried comes near 7 ms.

## Old and new in turn

`kestrel-lab bench --accounts 4000000 --gates 9000 --rate 100000 --duration 150s`, with 2 s blocks and the whole audit, on a 32-core EPYC without IFMA.
The new commit has the changes above, those of [227](227-misses-in-the-state-tree.md), and others of the same day, such as groups of 64. Each run that ended was `ok`, with level lags.

| | Seed | p50, ms | p99 | Worst 5 s | Sent late by, p99 | Servers, µs | Of that, gateways and sequencers | Echo's p50 | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 67cda4a8 | 601 | 11.7 | 121 | 228 | 71 | 203 | 66, 50 | 594 | 9 |
| 4e299362 | 601 | 9.6 | 170 | 344 | 117 | 205 | 71, 51 | 2.0 | 46 |
| 67cda4a8 | 602 | 11.1 | 142 | 295 | 41 | 194 | 66, 46 | 230 | 8 |
| 4e299362 | 602 | 9.0 | 127 | 233 | 75 | 206 | 72, 51 | 1.7 | 24 |
| 67cda4a8 | 603 | 10.7 | 75 | 171 | 29 | 191 | 65, 46 | 282 | 7 |
| 4e299362 | 603 | no result | | | | | | | 2,734 |

The last run was stopped at a limit of 400 s, where the others took 340-350, and its output was lost. Its cores waited 60 times as long for their host as any other's, which is the likely cause. It was not repeated.

**The p50 is 2 ms better, the servers take 3-12 µs more, and the p99 is no better: the target of 50 ms is missed.** Smaller groups and more commands are the price of the p50.
The state tree's gain does not show at 4M accounts. Most of the seconds that were sampled had a p99 of 15-50 ms, and a few bad ones set the whole. The generator's own lateness is a large part of the p99, and was higher in the new runs.
What causes those seconds is not known. Neither 30,000/s nor 30M accounts was timed again.
