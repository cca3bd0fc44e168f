# 801: What bounds the executing goroutine among 20 million accounts?

**This still holds.**

## The problem

One goroutine executes every tap. On 71 machines it took about 3.7 µs for each, so a burst of 200,000 a second left it a quarter of its time ([780](780-where-does-a-taps-time-go-after-one-round-trip.md)).
`BenchmarkStages` had only four million accounts of a genesis, whose pages are flat and huge. It now has packed ones, as deposits leave them, commands of 500 taps, uneven payees, a tenth declined, and blocks that become final.

## Where the time goes

`go test ./internal/sequencer/machine -run NONE -bench Stages -benchtime 24x -cpuprofile FILE`, then `pprof -tagfocus stage=apply`. One run each, in ns a tap.

| | Small pages | Huge pages |
| --- | --- | --- |
| Asking for the accounts' memory ahead | 990 | 530 |
| Running the payment, which unpacks the payer's row | 610 | 580 |
| Gathering what the verdict needs | 440 | 440 |
| Encoding and hashing the batch | 150 | 190 |
| Recording its ID | 90 | 70 |
| All, with the rest | 2,490 | 1,960 |

A prefetch should cost nothing. But a tap touches about 25 lines on 13 pages, and in a virtual machine each page is a walk of two page tables, for which even a prefetch waits.

**The floor, by arithmetic, is about 700 ns:** 25 lines at 120 ns with ten in flight make 300, and we put the rules and the batch at 400. So it is now within three times that.

## What was changed

- **A replica's heap moves into huge pages as it grows** beyond 1 GB. Only a heap in proportion to the genesis had them. Go forgets advice on addresses that it has yet to map, so the replica advises behind it, once a second.
  In turn, with `-benchtime 16x`, in the thread's CPU time on a crowded EPYC: **2,584, 2,411 and 2,600 ns before, and 1,938, 2,037 and 1,983 after.** A command's 99th percentile went from 2.3-2.4 ms to 2.0-2.2.
  Whoever touches a page while it is copied waits, which CPU time does not show and we did not measure. The kernel may also fill in memory that the runtime has given back, as it does where huge pages are always on.
- **Each gateway's connection builds its own answers,** where the leader's executing goroutine built them all. That was not timed.

## Tried or weighed, and left

| | |
| --- | --- |
| Reserving 6 GB of huge pages at the start | 2,154 ns in one run, with a 99th percentile of 6.9 ms, since the executing goroutine then clears each fresh page. And nobody knows the size |
| Decoding a packed row once, and not for each field | At most 8% |
| A set of bits for the guaranteed payees | At most 4% |
| Hashing the batch on another core | 3%, and a seal would wait for it |

What stands in the way is that the profile is flat. More would take executing on several cores, by payer. At 2 µs a burst of 200,000 a second needs 40% of a core.
The benchmark has no locks, wake-ups or collector beside it, and a whole replica was not profiled at that rate.
