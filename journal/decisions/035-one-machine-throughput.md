# 035: How does one machine serve 120,000 payments a second?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

At 120,000 payments a second one machine had a p99 of 74 ms with `--taps-first`, and the aim is 50. The best run made for this entry had 52.6 ms, and [a later one](#later) 21.6.

A profile of the whole machine showed little to remove. Of a base node's 21 µs a payment, 17 are inside the signature library: 8 to decompress two points, and 7 for
the multiplication. Its groups are already large enough for its widest window. Most of a gateway's other half is the kernel's TCP.

The waits were for a core. With 13% of the machine idle, `perf sched` had the busiest threads waiting 0.4 to 3 ms on average each time they were ready, and up to 24. In one probe, seconds
with five idle cores had a p99 near 22 ms, and those with three near 60. We think the kernel stops looking for a free core when nearly all are busy, but did not confirm it.

## What was done

- **Signatures are checked evenly** (`ad6cee6`). Five processes used to start on up to eight cores each as a block came. Now one goroutine works without a break, and
  others take only the jobs that would be late for the next block (`parallel.Runner.Spread`). The price is that a follower shows a very large block up to a second later.
- **A sweep shares a crowd** (`9d834aa`). At 60,000 taps a second it needs 60% of a core, and cannot catch up on half of one. Beyond 48 ready sockets other goroutines help.
- **The player sends from several lanes** (`5df268b`), for the same reason, each with two more threads. Rows keep their times.
- **The sequencer gathers for up to 2 ms** beyond 80,000 taps a second (`70e9d55`). That halved the commands, saved 3 µs a payment, and added about 1.5 ms to the p50.
- **The audit waits until the load is over** (`2e67152`), in fast runs of nothing but taps. It makes the same checks.

At 30,000/s there is one lane, the audit does not wait, and one core checks a block in time. The sweep and the gathering change only after a stall.

## Probes

Each is one run of 100 to 170 s over 4 million accounts on the Xeon, with other work at idle priority on four cores. Settlement begins at second 80, so the column is the
range of each second's p99 from about second 85. The same code differed by a factor of two or more from one probe to the next, so only large differences mean anything.

| | `--taps-first` | p99 of a second, ms | Sent late at p99, ms |
| --- | --- | --- | --- |
| as it was | no | 70 to 956 | 109 |
| even checks and a shared sweep | no | 17 to 1,131 | 492 |
| and lanes | no | 32 to 76 | 3 |
| the same, with huge pages for every heap | no | 64 to 733 | 13 |
| the same, with the checking threads at `nice 19` | no | 50 to 1,052 | 17 |
| the same, with 16 threads a gateway and a ballast of 320 MiB | no | 94 to 1,602 | 146 |
| even checks, a shared sweep and huge pages, with one lane | yes | 15 to 29 | 3 |
| even checks, a shared sweep and lanes | yes | 15 to 109 | 3 |
| the same, with a ballast of 256 MiB | yes | 34 to 80 | 4 |
| lanes that send every 0.5 ms, and longer gathering | yes | 19 to 55 | 2 |
| and the audit put off | yes | 16 to 39 | 2 |

Huge pages, `nice`, more threads for a gateway and a larger ballast showed no gain that repeated, and were never committed. Nor was sending every 0.5 ms: it saved
next to no CPU, and taps that come in bunches are a different load.

## Five minutes

All with `--taps-first`, and all `ok`. These are all the runs. The first shared four cores with a drill at idle priority, and the third began beside a test.

| Commit | | p50 ms | **p99 ms** | p99.9 ms | Sent late at p99 | CPU µs a payment: base, sequencers, gateways, followers, player |
| --- | --- | --- | --- | --- | --- | --- |
| `5df268b` | the first three changes | 6.3 | **54.7** | 240 | 5 | 64, 30, 50, 44, 45 |
| `2e67152` | all five | 7.8 | **52.6** | 112 | 4 | 64, 27, 53, 44, 53 |
| `6596f45` | two lanes on 8 threads, not four on 14 | 8.6 | **195** | 478 | 20 | 66, 27, 55, 46, 46 |

The first two are too close to show that the last two changes help over five minutes. Their player's figure includes the audit, whenever it ran.

## Wrong guesses

- **That the gateway's collector made the spikes.** Collecting half as often changed nothing, and a trace showed goroutines stalled for 10 to 30 ms with no collection near.
- **That a cheaper player would leave more for the rest.** In probes of 10 s it took 55 µs a tap with four lanes, 45 with two and 41 with one. But with two it fell behind once
  the machine was full, and `ce49c18` went back to four.

## Not built

Keeping decompressed keys would save a fifth of each check, but the library takes only keys with a large table beside them, and to do without we would have to write the batch equation ourselves.
The player's gates could share a sweep as a gateway's lines do. That is the largest cost left that is ours, at perhaps 10 µs a tap.

## Later

With the same settings at `5d1ae2c`, and the machine to itself, one run had a p99 of **21.6 ms** (seed 1799103777). So the aim can be met. Probably we had been measuring our other work as well.
