# 280: Can a tap cost the gateways and the generator half as much?

**This is a record of its time.** Its figures are not those of today's code.

No. It costs them a fifth and a quarter less. Half of what is left is the kernel's TCP, which a program in bare C does hardly more cheaply on a busy machine.

## The problem

The burst of [274](274-the-rush-hour-without-its-stalls.md) had no core to spare. This is `perf record -a -g` of 45 s of 1e115ef7, on a virtual 32-core EPYC with IFMA:

```sh
kestrel-lab bench --accounts 4000000 --gates 9000 --rate 200000 --duration 60s --declined 0.1 --seed 11
```

| µs a tap | All | Gates' sockets, in the kernel | Signatures | TLS and the layers round it | Prefetching | The rest |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways | 36.2 | 13.7 | 5.7 | 3.1 | 2.5 | 11.2, with 2.1 for starting goroutines |
| Generator | 29.6 | 12.8 | | 3.4 | 2.0 | 11.4, with 4.1 in `flow` |

The audit takes another 5.8. Functions that return a constant still took a miss each, though [241](241-cold-connections.md) prefetches their objects.

## The prefetches were being dropped

A throwaway program asked for 14 cold objects of 53 cache lines in all, waited 3 µs, and then followed them one through the other.

| ns to ask, and then to use them | Small pages | Huge pages |
| --- | --- | --- |
| No prefetch | 23, 6,963 | 22, 3,757 |
| `PREFETCHT1`, as in 241 | 825, 2,535 | 231, 2,034 |
| **`PREFETCHT0`** | 739, **120** | **219, 126** |
| `PREFETCHW` | 687, 120 | 243, 125 |
| Plain loads | 858, 112 | 454, 96 |

So 241's sum of the misses was nearer the truth than it thought, and its instruction was wrong. That the processor drops the requests is our inference: the guest has no counters.

## What each change gains

These runs had 16 cores of that machine, whose other 16 were busy: 200,000 accounts, 9,000 gates, and 100,000 taps a second for 8 s, with one gateway, one base node and one follower.
So the gateway carried what each does in the burst. **They were stopped when the load ended, and have no audit.** Each figure is one run, and each row adds to the row above.
The replicas' code is the same in all, so their time shows how slow the host was.

| µs a tap | Gateway | Generator | Replicas | The median second's p99, ms |
| --- | --- | --- | --- | --- |
| 1e115ef7, three times | 35.7, 35.1, 34.9 | 30.5, 30.3, 30.2 | 27.9, 27.4, 27.4 | 48, 45, 40 |
| 1. `PREFETCHT0` | 32.8 | 26.3 | 28.0 | 40 |
| `PREFETCHW` in its place, in this row and the next only | 34.0 | 28.1 | 29.5 | 43 |
| 2. Gateway: huge pages and larger jobs. Generator: no maps or lists in `flow`, and gates looked up 32 at a time | 31.5 | 26.5 | 28.9 | 31 |
| 3. Footprints are made again as buffers grow, sockets are in a slice, and five loops do for six; four times | 27.7, 34.3, 32.3, 27.8 | 22.2, 30.7, 28.0, 21.5 | 26.4, 29.9, 29.1, 24.4 | 17, 66, 34, 22 |
| 4. A group every 2 ms; twice, in turn with the last two | 30.2, 25.7 | 26.5, 21.4 | 27.2, 23.7 | 31, 16 |

**The host's noise is as large as the gain.** Some parts can be told apart only in profiles:

- Larger jobs took the gateway's scheduler and the growing of its stacks from 2.1 µs to 0.6.
- `flow` went from 4.1 to 1.7, with 1.
- One run of 2 had small pages in the gateway, which then took 33.5. It also had three loops in the generator, which took 24.1 but sent 5.8 ms late at the p99, against 0.9. So a loop is given 25,000 taps a second, which is half a core again.
- 4 adds up to 1.5 ms to the p50. So the interval grows with the rate, from 1 ms at 64,000 a second to 2 ms at twice that.
- The audit asks for its rows ahead. Finding a request's row went from 1.9 µs to 0.7, and the model from 0.9 to 0.75, in one `ok` run of each with 2M accounts.

Huge pages have a price while a new gateway's heap first grows. At 30,000 a second, most seconds of the first ten had a p99 of 6-8 ms, and later ones 5.3. The old code had 5.2 throughout.

## Old and new in turn

`kestrel-lab bench --accounts 500000 --gates 9000 --rate 100000 --duration 12s --block-time 1s --declined 0.1 --baselines=false`, on a separate 32-core EPYC without IFMA. The new commit has all but 4.
Every run was `ok`. The times are for each payment that took effect, and include the audit.

| | Seed | Gateways, µs | Generator | Base nodes | p99, ms | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| c34f8c66 | 811 | 81.8 | 45.5 | 65.3 | 79 | 5 |
| d2f124b0 | 811 | 72.4 | 37.4 | 57.2 | 18 | 4 |
| c34f8c66 | 812 | 76.6 | 40.7 | 58.3 | 17 | 3 |
| d2f124b0 | 812 | 75.3 | 43.0 | 67.1 | 96 | 105 |
| c34f8c66 | 813 | 78.2 | 46.8 | 67.5 | 100 | 111 |
| d2f124b0 | 813 | 77.5 | 41.5 | 64.1 | 73 | 57 |

That older processor gains less: 3 µs in the gateways and 4 in the generator, by the medians. The p99 follows the host.

## What gains nothing

A throwaway program in C had 9,000 connections on loopback and four threads at each end. It sent 270 bytes and answered with 38 after 4 ms, 200,000 times a second, with no TLS.

| µs an exchange | Gateway's end | Gates' end |
| --- | --- | --- |
| *Runs of 1.5 s, beside a load average of 30:* epoll | 11.1, 9.1 | 9.2, 8.3 |
| io_uring: multishot receives into a ring of buffers, and sends in batches | 9.6, 9.4 | 9.0, 9.4 |
| Threads pinned to cores | 8.6 | 8.7 |
| *Nine turns each within one run, beside a load average of 150:* epoll and BBR | 11.9 | 12.6 |
| Edge-triggered | 12.2 | 12.5 |
| Cubic | 11.8 | 11.9 |
| Another thread answers than the one that read | 11.7 | 12.0 |

**Wrong guesses:** that batching system calls would help, and that one thread should own a socket. Entering the kernel is 0.2 µs of a send's 10. The rest is spread over the whole of TCP, with no function above 0.8 but the one that lets interrupts in again.

- **The sweep verifies a small group itself** (bc1fe9fe). At 30,000 a second the gateways took 53.2 and 51.6 µs, against 59.3 and 57.5 on a host that was 1-8% slower. It was removed: a forgery would hold up every gate's reading, and its pings.
- **That, and a group every half millisecond,** had a p50 of 2.5 ms against 3.3-3.6, in one run on a quicker host. The gateways took 53.7.
- A hand-written codec for taps would save about 1 µs at both ends together. It was not built.

## The profile, and the limit

This is 5 s of a run like those on 16 cores, with all of the above and the quicker verifier of 08c50d11.

| µs a tap | All | Gates' sockets, in the kernel | Signatures | The rest |
| --- | --- | --- | --- | --- |
| Gateway | 26.8 | 13.2 | 4.3 | 9.3 |
| Generator | 22.0 | 11.5 | | 10.5 |

Nothing in the rest is above 2 µs: it is TLS, prefetching, the codec, `flow`, the link and the collector.

**At 250,000 a second, the limit is TCP on loopback.** A 32-core machine has 128 µs a tap. In most slow seconds of the first profile its kernel still left five to eight cores idle, so about 105 can be used.
By the two profiles the edge now takes 53 of them with the audit, where it took 72. Of those, 25 are the kernel's and 4 the signatures'. Only datagrams would cut the former ([240](240-what-the-edge-costs.md)).
The other nodes took 62 at 1e115ef7, so that rate needs them at about 50. It was not run here.

**At 30,000 a second, the limit is what a group costs.** The same command at that rate, with none declined, took the servers 307 µs, of which the replicas took 148 and the gateways 92, and its p99 was 7.6 ms.
On 16 cores, 1 and 2 took the gateways from 61 to 53. A profile finds 47 of those: 15 on gates' sockets, 10 on signatures in groups of 15 taps, 6 on wake-ups, and 4 on the link.
Groups that are further apart would cost less and wait longer, so **130 µs and 5 ms cannot both be had by pacing,** and both are missed.
