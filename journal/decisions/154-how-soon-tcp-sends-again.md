# 154: How soon should TCP send a lost packet again?

**This still holds.**

## The problem

With 2% of the leader's packets lost, an internal review measured a p99 of 384 and 451 ms. A tap crosses several connections, each mostly too quiet for fast retransmission,
and Linux waits at least 200 ms before it sends again. Every tap behind the lost packet waits with it.

## Options

| At 10,000 payments a second, one run each | p99, ms | Longest | Over 500 ms |
| --- | --- | --- | --- |
| As it was | 384 | 677 | 235 |
| The gate gathers no taps | 268 | 420 | 0 |
| The least timeout at 20 ms, by sysctl | 24 | 83 | 0 |

Moving the lead was not tried, since it would do nothing for a gate's link. A sysctl is no default, so the sockets set `TCP_RTO_MIN_US` themselves, at both ends of every framed connection and of Raft's.
`lab/stress leader-loss-2` then gave a p99 of 51 ms and a longest wait of 91, with no election: one run at 4,000 a second, on a crowded machine.

## What the kernel does

The option came with Linux 6.15, and older kernels keep their 200 ms. It takes no less than two ticks of the kernel's clock, so 20 ms is the least that every build accepts.
It also caps that end's delayed acknowledgements, which is why both ends set it. A route's own `rto_min` overrides it. A test reads the value back from both ends.

## Not tried

A congested link, or a cellular one whose delay jumps by over 20 ms. There a packet may be sent again for nothing, as it may towards an older peer that delays its acknowledgements.
