# 205: How near is the national rush hour?

**This is a record of its time.** Its figures are not those of today's code.

All runs are from one sitting, in this order, on a quiet 32-core AMD EPYC **without IFMA**. Each was `ok`, and no lag grew by more than 0.2 blocks.
No machine with IFMA was to be had, so those targets are untested, and 250,000/s was never run. Nor were PostgreSQL and `be1db1b`.

## 30,000/s, old and new in turn

4M accounts, 9,000 gates with standby lines, 165 s. Each version ran under its own generator. The old one signs plain nonces, and the new one orders.
Costs are for each payment, from the first tap to the last outcome.

| | Seed | p50, ms | p99 | p99.9 | Worst 5 s | Servers, µs | Generator, µs | Bytes written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a67a205 | 501 | 4.15 | 11.78 | 62.8 | 132.8 | 385 | 88 | 3,526 |
| 51db889b | 501 | 5.56 | 11.52 | 17.1 | 18.9 | 285 | 57 | 2,810 |
| a67a205 | 502 | 4.35 | 11.45 | 19.0 | 15.6 | 393 | 90 | 3,534 |
| 51db889b | 502 | 5.88 | 12.03 | 18.3 | 17.1 | 298 | 60 | 2,854 |
| a67a205 | 503 | 4.28 | 11.39 | 19.7 | 14.3 | 386 | 89 | 3,532 |
| 51db889b | 503 | 5.74 | 11.75 | 17.5 | 15.2 | 292 | 58 | 2,808 |

The targets were 260 µs and 7 ms, and **both are missed.** The servers take a quarter less, the p99 is no better, and the p50 is 1.5 ms worse.
About 0.2 ms of that is the generator's rests, going by the echo. The rest is probably the bound on Raft's rounds, which was not timed alone here.
The echo's p99 rose from 0.9-1.2 to 3.0-3.6 ms, and the cause is not known.

A fare with an order is posted in 92.7 bytes, and one with a plain nonce in 83.8. Entry 202 assumed 84, so the default backlog lasts 163 s of the peak, and not 180.

## Larger runs, once each

| | 30M accounts, 18,000 gates, 50,000/s for 300 s, 10 s of 100,000, a tenth declined | 4M accounts, 9,000 gates, 100,000/s for 180 s |
| --- | --- | --- |
| Seed | 504 | 505 |
| p50, p99, worst 5 s | 6.6, **38.5**, **164** ms | 12.6, **906**, 1,158 ms |
| Target | p99 of 50: met. Worst 5 s of 100: missed | p99 of 50: missed |
| Servers' µs a payment; a tap once steady | 284; 243 | 195; 194 |
| Steady cores: gateways, sequencers, base, followers, generator | 3.7, 3.9, 3.1, 2.2, 3.3 | 6.4, 4.4, 5.2, 3.5, 5.7 |
| Bytes a payment: written; growth of memory | 3,017; 1,659 | 2,119; 755 |
| Most memory and disk, with the generator | 68 and 23 GB | 27 and 22 GB |
| Set-up; the whole run | 85 s; 536 s | 85 s; 405 s |

A limit of 20,000 open files left the 18,000 gates no standby lines. Six nodes were profiled for 8 s in each run.

The first run's worst seconds were two in the surge, in which the generator itself sent up to 171 ms late at the 99th percentile. Why is not known.

The second run was disturbed: its cores waited 715 s for their host, against 3-8 s in every other run, and the echo took 300 ms before the load began.
Most of its first 100 seconds had a p99 near 20 ms. From 130 s, when finality begins and about 25 cores were busy, the generator fell up to 1.1 s behind.
The host and a full machine cannot be told apart in one run. It was not repeated.

## What limits it

| Share of a node at 30M accounts, from its nine costliest functions | Curve arithmetic | System calls and futex | SHA-256 | Summing pages |
| --- | --- | --- | --- | --- |
| Gateway | 37% | 29% | | |
| Leader | 20% | 20% | 4% | 2% |
| Standby | | 24% | 9% | 4% |
| Base node | 38% | 4% | 6% | 4% |
| Follower | 36% | | 7% | 4% |

The generator still takes 55-70 µs a payment, a sixth to a quarter of all the time. Its gates alone took 23 on another machine, without TLS (entry 203). It was not profiled on this one.
