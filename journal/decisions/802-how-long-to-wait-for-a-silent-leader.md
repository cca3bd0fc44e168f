# 802: How long should a follower wait for a silent leader?

**This still holds.**

## The problem

Five losses on 71 machines cost the longest tap 438 to 581 ms ([780](780-where-does-a-taps-time-go-after-one-round-trip.md)). At sites 15 ms apart a failover is made of these, by [711](711-one-candidate-of-five.md)'s model and [289](289-from-an-election-to-the-last-answer.md)'s traces:

| ms | Before | Now |
| --- | --- | --- |
| Silence, until a follower asks for pre-votes | 170 to 185 | 110 to 125 |
| Pre-votes and votes | 35 | 35 |
| The first commit | 18 | 18 |
| Telling the gateways, their resending, and its commit | 35 | 35 |
| The backlog, at 100,000 a second | 70 to 140 | a quarter less of it |

Four entries had left the timeout alone, because a shorter one "would turn more stalls into elections". None had asked what such an election costs.

## What a needless election costs

Real cores on a virtual clock, five members, 30 seeds for each length of the leader's stall, with a wait of 100 ms:

| Stall, ms | Up to 120 | 140 | 160 | 180 to 300 |
| --- | --- | --- | --- | --- |
| Elections in 30 | 0 | 30 | 30 | 30 |
| Longest time in which no member applied anything | the stall | 161 | 160 | 163 |

New taps need some 50 ms more after an election than after a stall. So a stall of 130 to 190 ms now costs up to about 80 ms more than it did, and any longer one 60 less. A follower that stalls itself counts no ticks.

## The choice

A follower trusts a silent leader for 100 ms, if the topology states a round trip. In one room a failover fits its 500 ms with 160.
**All other timers keep the 160:** the wait for an election, which syncs votes, a leader's wait for a majority, and every test by which it gives way. Shortening those would have made slow disks and followers cause elections, and gained nothing.
The library has one timeout for all, so a follower now gives it its ticks only when its own count has run out. That also replaced the ticks that an early commit had to give back.

## What it gained

| ms | Before | After |
| --- | --- | --- |
| The model, a lost site of two, until a new leader has applied an entry: median, longest | 232, 246 (711) | 174, 186 |
| Real processes at 40,000 a second, the time with no answer at all, in six losses | 202, 205, 206, 228, 243, 260 | 146, 150, 156, 176, 181, 186 |

The second row is `lab/stress -accounts 200000 -gates 4000 -rate 40000 -duration 17s -site-trip 15ms site-cuts`, three times in turn, on 32 virtual cores.
**Its longest waits do not count,** for the host took 2 to 6 cores and the load generator was 0.4 to 2.5 s late: 863 to 1,876 ms before, and 303, 1,003 and 2,384 after.
On that starved host the three runs of [800](800-who-answers-for-a-slow-leader.md) had no election but those that a leader asked for.

So 60 ms are measured. The smaller backlog and [801](801-what-bounds-the-executing-goroutine.md)'s quicker executing should add 30 to 50 at 100,000 a second, which is an estimate.

## Tried, and not kept

**Padding to warm the candidate's idle links,** 48 KB to each peer with its first request for pre-votes. It should save two round trips of TCP's slow start. In the least starved run half the backlog was gone after 66 and 99 ms, against 119 twice,
but 99% of it after 183 and 263, against 163 and 160. That shows nothing.

## What stands in the way

- **A gate whose own gateway is lost** sends a copy only after its line's timeout, which slow answers stretch by up to 250 ms, and later still if it has no token. In one run at 600 a second, on a crowded machine, most of the oldest taps waited 215 to 238 ms,
  and a few 420 to 450. We take those for such gates, and did not trace them.
- **Gateways could send to a leader as soon as it is elected,** which would save 17 ms, and need a state in which it holds their taps.
