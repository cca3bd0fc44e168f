# 240: What must a tap cost between a gate and its gateway?

**This still holds.**

## The problem

At 200,000 taps a second a 32-core machine has 160 µs a tap. In a profile of the burst of [207](207-the-rush-hour-with-ifma.md), on 3ea9b2c2, the load generator took 43 µs
and sent up to 500 ms late. The gateways took 33.

| µs a tap | System calls on sockets | Signatures | Audit and reading rows | The rest |
| --- | --- | --- | --- | --- |
| Generator | 15 | | 4 | 24 |
| Gateways | 13 | 5 | | 15 |

The rest is nearly all cache misses ([241](241-cold-connections.md)). **Wrong guesses:** the generator's collector and its scratch files do not show in the burst.

## The floor

A throwaway program had 18,000 connections on loopback, and six loops at each end that took a turn every millisecond. It sent 270 bytes and answered with 16, 200,000 times a second,
on 16 cores of a virtual EPYC with IFMA whose other 16 were busy. Each figure is one run of 2 s.

| µs an exchange | Gates' end | Gateway's end | Packets |
| --- | --- | --- | --- |
| Bare TCP, twice | 15.4, 14.7 | 18.4, 17.5 | 2.95 |
| Reno for BBR | 14.9 | 17.4 | 2.95 |
| The gate always acknowledges at once (`TCP_QUICKACK`) | 15.5 | 18.3 | 3.03 |
| The gate always delays its acknowledgement | 15.8 | 14.9 | 2.82 |
| Only 600 connections | 13.1 | 9.8 | 2.37 |
| **TLS** | **17.6** | **20.8** | 2.96 |
| **One datagram each way,** sealed with AES-GCM under each gate's keys, by `sendmmsg` and `recvmmsg` | **8.0** | **7.9** | 2 |

On loopback a sender also pays for the other end's receiving. With two signatures at 5-7 µs, the floor over TLS is about 18 µs for the generator, before its audit, and 27 for the gateways.
A quiet machine is faster: the same system calls took a quarter less in the profile above.

**So TCP is the wall, and datagrams would save up to 22 µs a tap,** which is 4.5 cores in the burst. That is an upper bound. Each loop's gates shared one connected socket, where real
gates have one each and a gateway must look up a route for every answer. There was no replay window either.

## What each change gains

`kestrel-lab bench --accounts 1000000 --gates 18000 --rate 100000 --duration 10s --declined 0.1 --block-time 1s` on the same 16 cores, which is the burst's load for each core.
The runs were stopped when the load ended, **so they have no audit and no settlement.** Processor time is from seconds 3-9. Each row adds one change, and each figure is one run.

| | Generator, µs | Gateways, µs | Packets a tap | The median second's p50, ms | The worst second's lateness, p99 |
| --- | --- | --- | --- | --- | --- |
| 3ea9b2c2 | 49.1 | 44.6 | 3.81 | 96 | 579 |
| One loop sends a shard and reads its answers | 40.5 | 43.6 | 3.75 | 70 | 265 |
| `sendto` and `recvfrom`, unknown to Go's scheduler | 37.5 | 41.5 | 3.34 | 13 | 63 |
| Prefetching, on a commit with huge pages in the other nodes | 33.3 | 38.9 | 3.43 | 16 | 107 |
| The generator touches its garbage room beforehand | 33.4 | 39.6 | 3.44 | 16 | 111 |
| Huge pages for both, three times | 32.1, 33.8, 31.9 | 39.6, 40.2, 39.5 | 3.37, 3.56, 3.37 | 10, 28, 10 | 54, 143, 121 |
| The loop keeps its gates' timers, and gateways have small pages again, twice | 30.4, 30.9 | 40.7, 41.3 | 3.37, 3.38 | 12, 10 | 158, 89 |
| The loop shares its reading with no other core, twice | 29.5, 36.0 | 41.0, 39.8 | 3.33, 3.95 | 12, 111 | 68, 300 |

In the last run the cluster fell behind from second 4, before the generator did. Why is not known.
Touching takes the generator's page faults from 0.28 a tap to 0.01, and they had been 0.9 µs of a profile. Huge pages are within the noise at a million accounts.
The generator keeps them for its audit, which settles as a node does (entry 244). The gateways do without.

## What failed, or was left out

- **Four loops for six,** with 30,000 taps to a shard, gave the best run: 26.8 µs, a p50 of 8.5 ms, and no second with a p99 over 49. But it is one run. And with it `TestEveryRowOfSeveralShardsIsJudged`, which then has two loops
  for three, sent 6 s late at a load average of 400. It should be tried at full size.
- **Twice as many loops.** At each block the other nodes take the cores, and a loop that needs half of one gets less. We guessed that smaller loops would keep up. The generator then took 38-50 µs, and the p50 was 26-130 ms, in four runs.
- **A link that hands every flush to other goroutines,** 32 at a time: 38.4 and 40.0 µs, against 40.4 and 40.1.

## Work grows when taps are late

A tap takes 2.95 packets on bare sockets, 3.35 at a p50 of 10 ms, and 3.8-4.0 at 100 ms. Two runs of one build took the generator 38 µs at 3.78 packets and 50 at 4.00.
So a machine that has fallen behind needs more than it did before, as 207 guessed. Gates send pings and copies from 25-50 ms on, and an answer that takes over 20 ms no longer carries the tap's
acknowledgement ([154](154-how-soon-tcp-sends-again.md)). The two were not told apart.
