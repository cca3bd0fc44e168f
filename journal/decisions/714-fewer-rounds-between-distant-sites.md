# 714: How many rounds a second do distant sites need?

**This still holds.**

## The problem

A round costs five replicas five syncs and eight messages, and since [710](710-one-round-trip.md) eight more, however few taps it holds. One went each millisecond,
which suits a wait of 4 ms in one room. Between sites 15 ms apart a tap waits 20 ms anyway.

[166](166-what-a-round-costs.md) has already tried the other ways to make a round cheaper, among them one loop that reads, writes and applies, which raised the p99 from 15 ms to 150. They were not tried again.

## The choice

At most eight commands in a round trip, and still one in 4 ms at least. At 15 ms a tap then waits about 0.9 ms for its command, where it waited 0.5. A cluster that states no `round-trip` is as it was.
At 100,000 taps a second commands were 1.6 ms apart already, so this changes little there.

`lab/stress -accounts 50000 -gates 100 -rate 3000 -duration 8s -site-trip 15ms quiet`, in turn, on a machine too busy for the waits to count:

| | Rounds a second | Five replicas, µs a tap |
| --- | --- | --- |
| One each millisecond | 761, 775, 725 | 1,019, 1,087, 982 |
| Eight in a round trip | 432, 465, 453 | 713, 776, 822 |

## Not built

**Holding back the leader's own answers to far gateways,** most of which come second. That would save the leader writes. But they are what a tap gets when its neighbours stall, which is the slowest 1%.
