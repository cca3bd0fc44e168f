# 031: Goroutines or a poll loop for a gateway's connections?

**This still holds.**

## The problem

A gateway spent about 130 µs on a tap at 30,000/s, of which the signature was under a third. A profile put 29% in Go's scheduler: every tap woke a
thread to read it, and another to answer it. Each gate had two goroutines, and scanning them made a garbage collection last 40 ms, every 3.6 s. That is 1% of
the time, which is just what a p99 sees.

## The options

- **Connect streams over HTTP/2,** as in the baseline (`be1db1b`). They are still served, for whoever has no line client.
- **A line, with two goroutines for each gate** ([016](016-tap-latency.md)). `fba348d` removed it.
- **A line, and one sweep for all gates.** Every 0.5 ms one goroutine asks the kernel which sockets have input, and reads them. Nothing wakes it meanwhile, so a
  sender pays for no wake-up either. Whoever has an answer writes it, and a write never waits. A line gets a goroutine only while it must be held up.

Each row is 10 s at 30,000/s on a quiet 32-core machine, with a million accounts, 9,000 gates and TLS, and with only that part changed. One run each, so small differences in p99 mean nothing.

| | p50 ms | p99 ms | Gateways' CPU µs a tap | The player's |
| --- | --- | --- | --- | --- |
| Connect streams | 2.4 | 39.8 | 198 | 116 |
| A line and two goroutines | 2.5 | 5.3 | 142 | 81 |
| **A line and the sweep** | 2.2 | 3.9 | 76 | 67 |

A gateway also shrank from 600 MiB to 270. On a busy machine the same three had cost 194, 131 and 81 µs.

**The price** is 400 lines that do what Go's runtime usually does, and one goroutine that every gate depends on. A review found that TLS key updates could
stall it, and now anything but plain taps is read aside. It also caps one gateway: on the slower of our machines, 60,000 pings a second queued up behind it, we think, since it answers those itself.

## How long to gather

| Between groups | p50 ms | p99 ms | Gateways' CPU µs a tap | Sequencers' |
| --- | --- | --- | --- | --- |
| nothing | 1.9 | 6.7 | 130 | 121 |
| 0.25 ms | 2.9 | 14.7 | 107 | 114 |
| **0.5 ms** | 2.2 | 3.9 | 76 | 107 |
| 1 ms | 3.2 | 7.2 | 78 | 102 |
| 2 ms | 3.9 | 5.7 | 59 | 60 |

Something else seems to have disturbed the second and fourth. What repeats from an earlier round is the CPU: not gathering costs a gateway half as much again, for a quarter of a millisecond,
and 2 ms saves a third of the operator's CPU, for 1.7 ms. The wait is what matters here, and the cost falls by itself as the rate rises, so it stays at 0.5 ms.

## Wrong guesses

- **That HTTP/2 was what made the sequencer cost 110 µs.** Its stream from the gateways is a line now too, and the figure did not move. It is wake-ups, a fixed
  number for each group, and at 120,000/s it is 31 µs.
- **That the sweep would raise the highest rate.** At 100,000/s the gateway cost 53 µs before and 54 after: a busy process is seldom asleep.
- **That fewer goroutines meant fewer collections.** The smaller heap was collected four times as often, because checking a signature leaves 4 KB of garbage. It now has a ballast.

## Leaving a gateway that is cut off

A gateway that could not reach the sequencer still answered pings, so its gates stayed for 6 to 8 s. A ping now fails once the gateway has heard no replica for 150 ms.
During an election it still hears the standbys, so gates do not all change sides for nothing. And a gate goes back to its first gateway when that is well again.
