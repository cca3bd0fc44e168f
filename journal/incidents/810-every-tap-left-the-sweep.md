# 810: Every tap left the sweep, and gateways cost half as much again

## How it showed

At 100,000 taps a second with 9,000 gates, gateways cost 96 to 98 µs a tap, against 64 to 70 at `27ebbd79`. It came with [720](../decisions/720-how-do-riders-pass-in-an-overload.md)'s door, and no test noticed, since every answer was right.

## Cause

The door itself costs next to nothing. The sweep hands a line to a goroutine if it has read more bytes than the line's messages explain, and it allowed a request 54 bytes of wrapping.
`answer_by_ms` and `can_wait` took a tap to about 60. So each was followed by two calls of `epoll_ctl`, a goroutine and a read that found nothing. It was found by reading, and the profile agreed.

## Fix

A message explains its real size, and one TLS record. `kestrel_gateway_slow_reads_total` counts the lines that are handed over, and `TestAnHonestGatesLineIsNeverLeftToAGoroutine` sets every number and flag that the message has.

`kestrel-lab bench --accounts 1000000 --gates 9000 --rate 60000 --duration 10s --block-time 150ms`, alone on an EPYC without IFMA, the two commits in turn, seeds 1 to 3. Every audit passed. The second has other changes too, [811](../decisions/811-how-much-time-must-a-tap-have-left.md)'s among them.

| | `ff64694b` | `a20ae7ad` |
| --- | --- | --- |
| Gateways, µs a tap | 98.5, 84.6, 87.7 | **59.9, 57.4, 57.6** |
| p99, ms | 13.2, 10.9, 11.3 | 12.7, 12.8, 11.3 |
| Of a gateway's profile, %: those goroutines | 18 to 20 | 0 |
| `epoll_ctl`, partly within them | 9 to 12 | 0 |
| The scheduler | 11 to 12 | 6 |
| Verifying | 26 | 39 to 40 |
| Writing answers; of which the system call | 16; 13 | 25; 20 |
| Reading and queueing taps | 6 to 7 | 11 to 12 |
| Taking in verdicts | 8 | 10 to 12 |

That is a lower rate than the first figures', and `27ebbd79` was not run beside it.

## What stands in the way

Two signatures take 23 µs, and one packet out takes 12, which on one machine includes its delivery. Nothing else was made faster. Fewer packets need a line that a station's gates share, which is not built.
