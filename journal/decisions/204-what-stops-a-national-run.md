# 204: What stops a run of 30 million accounts on one machine?

**This is a record of its time.** Its figures are not those of today's code.

## The first run

Before the fast verifier, on 32 quiet cores without IFMA: 30M accounts, 18,000 gates, 50,000/s for 165 s with 10 s of 100,000, a tenth declined.
It was `ok`, with level lags. The p50 was 7 ms, and the p99 of most seconds 13-50 ms. The surge ran out of cores, and made the whole run's p99 1,352 ms.
It took 416 s: keys 38, signing 30, starting 24, the load 165, finality 131, and balances and files 23. Set-up had been expected to be the trouble, and was not.

| | Gateways | Sequencers | Base nodes | Followers |
| --- | --- | --- | --- | --- |
| µs a tap, once steady | 106 | 112 | 93 | 63 |
| GB written | 0 | 18.4 | 8.9 | 5.7 |
| GB resident, at the start and at the load's end | 0.6, 0.8 | 11.6, 25.4 | 12.6, 25.1 | 8.4, 15.9 |

Decompressing points was 17-30% of every node that checks signatures, more than multiplying them.

## Memory

With the generator that is 80 GB. The first reading was 550 bytes for each fare on each node, which would never have fitted twice the rate.
Heap profiles at 2M accounts showed that it was wrong. Nearly all of it follows the accounts, and stops growing:

| Live bytes an account, on any one node | |
| --- | --- |
| Rows of 24 bytes, in two or three copies. Fares soon touch every page, so a clone becomes a whole copy | 55-72 |
| The genesis: a key and two balances | 49 |
| The state tree | 28-33 |
| The index of keys | 8 |

That is some 5 GB a node at 30M, and the collector's headroom of 50% was most of the rest. That headroom now stays what it is at eight million accounts,
until it has fallen to 25%. By arithmetic that saves 10 GB over eight nodes, and doubles their collections. It was not timed alone.
