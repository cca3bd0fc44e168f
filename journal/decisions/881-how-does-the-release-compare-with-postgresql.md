# 881: How does the release compare with PostgreSQL, and with the first release?

**This still holds.**

## The problem

The manual's figures were single runs of older commits, and PostgreSQL's were from other machines, so they could not say which is quicker.
The goals were half of PostgreSQL's p99 and twice its rate, in one sitting, with accounts that deposits opened.

## One sitting

`lab/figures` ran `city-30000`, `postgres`, `city-100000` and `city-150000` in that order, three times, on one otherwise idle virtual EPYC with 32 cores and no IFMA. It took 49 minutes.
The commit was 5c8e7666. The few fixes of wrong answers that followed it were not timed. No run was left out, every audit passed, and every lag was level.
[runs.jsonl](../../lab/figures/runs.jsonl) has each run and its seed. Each case was a command of its own, so we gave the lines the first one's `sitting`.

| Taps a second | | p50, ms | p99 | CPU, µs a payment |
| --- | --- | --- | --- | --- |
| 30,000 | **Kestrel** | 4.2, 4.5, 4.4 | **8.3, 8.7, 8.8** | 215, 236, 238 |
| | PostgreSQL, 3 connections | 5.0, 4.6, 4.6 | 9.4, 8.5, 8.3 | 84, 83, 82 |
| | 6 connections | 10.8, 12.4, 14.1 | 29.8, 33.7, 37.7 | 83, 86, 90 |
| 100,000 | **Kestrel** | 7.5, 7.9, 8.3 | **16.6, 18.7, 21.0** | 142, 137, 137 |
| | PostgreSQL, 3 connections | 12.4, 9.1, 12.9 | 30.1, 22.8, 32.4 | 37, 36, 37 |
| | 6 connections | 14.8, 17.3, 15.6 | 34.5, 40.6, 36.5 | 43, 46, 45 |
| 150,000 | **Kestrel** | 11.2, 10.9, 10.9 | **41.7, 31.3, 37.6** | 130, 131, 126 |
| | PostgreSQL, 3 connections | 37.1, 33.5, 45.5 | 139, 137, 139 | 28, 28, 28 |
| | 6 connections | 16.1, 19.3, 19.1 | 38.8, 42.1, 45.3 | 36, 37, 38 |
| 200,000 | PostgreSQL, 6 connections | 23.7, 30.1, 35.1 | 59.6, 78.2, 83.1 | 32, 33, 33 |
| 250,000 | PostgreSQL, 6 connections | 59.6, 55.0, 91.7 | 155, 199, 249 | 28, 28, 29 |

Kestrel's runs lasted 150 s and PostgreSQL's steps 10 s, which [favours PostgreSQL](../../lab/peers/results.md#what-is-unfair). Kestrel's CPU is that of all ten servers, from 67 blocks into the load.
The virtual cores waited 2.5, 2.9 and 2.1 s for their host during the first two cases of each round, and 17.9, 27.1 and 11.0 s during the other two.

The next table counts CPU over the whole load.

| Taps a second | Replicas, µs | Gateways | Base nodes | Followers | All | Worst 5 s, p99 in ms | Longest wait | Generator late by, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 90-95 | 73-77 | 37-39 | 23-24 | 223, 235, 233 | 10, 11, 14 | 26, 26, 41 | 1.1, 1.2, 1.3 |
| 100,000 | 37-39 | 49-53 | 33-34 | 22 | 141, 146, 148 | 31, 69, 33 | 51, 95, 63 | 3.7, 5.7, 7.3 |
| 150,000 | 29 | 44-45 | 31-32 | 21-22 | 128, 125, 125 | 96, 57, 134 | 162, 113, 163 | 15.8, 8.7, 8.9 |

## The first release

These ran in turn on another such machine, with 4M accounts in the genesis, 9,000 gates and 30,000 taps a second for 150 s, and seeds 8801 to 8803. So they are not of the sitting above.

| | p50, ms | p99 | Servers' µs over the whole load |
| --- | --- | --- | --- |
| `a67a205` | 4.14, 4.26, 4.15 | 11.50, 11.30, 11.00 | 388, 391, 380 |
| ff64694b | 4.47, 5.23, 5.29 | 8.55, 9.81, 23.48 | 276, 326, 302 |

Counted from 67 blocks in, ff64694b took 274, 293 and 247 µs, of which its gateways took 117, 126 and 105. It still had the fault of [810](../incidents/810-every-tap-left-the-sweep.md).
Against the first release, the p99 is about a quarter lower and the CPU two fifths lower. The p50 is no better, and may be 0.2 ms worse.
Against `27ebbd79`, which had 8.6 to 8.8 ms and 238 to 243 µs on a third machine, nothing that we can tell from the noise has changed at this rate. At 150,000 it had 26, 27 and 100 ms.

## Against the goals

| Goal | Result | The floor, and what stands in the way |
| --- | --- | --- |
| Half of PostgreSQL's p99 at 30,000 a second | **Missed.** They are equal. At 100,000 the medians are 18.7 ms and 30.1 | A sync took 0.3 ms, so the disk is not the limit. Shorter gaps between groups cut the wait and cost CPU, and [280](280-how-near-the-edge-is-to-its-floor.md) found that pacing cannot give both |
| 140 µs of CPU there | **Missed,** at 215 to 238. It is about met at 100,000 | Replicas and gateways take 95 µs more a tap at 30,000 than at 150,000, which is the cost of a round. One loop that reads, writes and applies was not built. A signature in a large batch takes 4.7 µs against a floor of 3.1 ([770](770-signatures-without-ifma.md)). The kernel's TCP takes a gateway 13 µs, and bare C 9 to 12 (280) |
| Twice PostgreSQL's highest rate within 50 ms | **Missed.** Both held 150,000. PostgreSQL failed at 200,000, where Kestrel was not run | At 150,000 the servers and the generator use about 25 of the 32 cores. 300,000 would need 49 at that cost |
| Less CPU than PostgreSQL, and 400,000 a second, with IFMA | **Not measured,** since the machine had none | Older commits took 69 µs at 250,000, with a p99 of 78 ms. A block holds 360,000 a second |
| At three sites, a p50 of 20 ms and a p99 of 30 | Not part of this sitting. [710](710-one-round-trip.md) had 20 to 21 and 24 to 25 on one machine, at 10,000 a second | The floor is 18 ms. [880](880-where-does-a-taps-time-go-in-the-release.md) is about separate machines |

## What left the manual

These were of older code, and were not measured again. With IFMA, 30M accounts at 100,000 a second with a burst had a p99 of 117 ms (670f186a), and 155 under a profiler. 4M at 250,000 had 78 (b719cf37).
`a67a205` paid a million exit claims in 26 blocks. A statement of a million lines took 5 to 6 s ([200](200-statements.md)). We tried to time that again on an overloaded machine, and stopped it after 200 s with no result.
