# 811: How much time must a tap have left, to be sent to the sequencer?

**This still holds.**

## The problem

[J3](../bugs/J3-an-overload-charges-taps-with-no-verdict.md): at three times capacity, 2.9 to 7.0% of taps were charged after their gates had given up. [720](720-how-do-riders-pass-in-an-overload.md) suspected slow commits.
A build that logged each step of a quarter of the confirmed taps showed that it was right, and that the gateways made them slow.

`lab/stress -members 3 -accounts 50000 -gates 500 -node-cores 1 -capacity 3000 -times 3 overload`, in ms:

| | Left on arrival, p50 | Queued, p50 and p99 | From sending to the answer, p50 and p99 |
| --- | --- | --- | --- |
| All that were confirmed | 379 | 16, 168 | 115, 352 |
| Those that were late | 328 | 42, 200 | 267, 433 |

A tap went on with 100 ms left, and the window let 100 ms of taps stand in the sequencer by design. Its floor of 256 for each gateway was another 200 ms at that rate, and a verifier could overshoot it by a quarter.
Nothing can be dropped there: between the leader's look at a deadline and its log lie at most 4 ms.

## The choice

**What is beyond recall is kept small, and the margin follows the commits,** both ways (`internal/gateway/window.go`).

These are single runs of that command on a crowded machine, each step on top of the last. What its one core carried varied from 2,500 to 5,500 a second, so only large differences mean anything.

| | Charged late, % |
| --- | --- |
| Before | 1.5, 3.0 |
| The floor is 64, a tap needs time for the slowest recent commit, and a slow gateway's door goes by its own rate | 0.35, 0.44, 0.43 |
| In an overload it needs time for three commits, or three quarters of its time. A fresher tap takes its place, so that costs no service | 0.09 |
| No overshoot, at about five times capacity | 0.28 |
| The three commits also count when nothing is under way, which on a starved machine is often. This overload had begun before the surge | 0.02 |

**A tap that a lost packet has held up is served.** At 5% loss, a trace of the 72 unserved taps of one run showed that most had heard `busy` in time: a repeated packet had come with less than a quarter left, while commits took 5 ms.
That was 720's regression. Such a tap now needs two commits and 10 ms, unless there is trouble.

**A leader's stall is no overload.** One that still speaks, but gives no verdict, is treated as in a failover: taps wait, and no pause is named. The window stays shut, so they wait where they can be dropped.

**Pauses grow over half a second.** The refusals that first brought a queue of 200 ms down had every gate paused for the longest time, and the gateway then stood idle.
In the gateway's own test that made 88 to 91% of capacity. With the slower rise and a wider lot it serves 96 to 100%.

## On a quiet machine

An EPYC without IFMA, `ff64694b` and `a20ae7ad` in turn, seeds 1 to 3. Nine runs went abreast on cores of their own, and shared a disk. All had `-members 3 -accounts 50000`, every audit passed, and no load generator was over 61 ms late.
The overloads have `-gates 500 -node-cores 1`. **Capacity was not measured.** That core served 2,000 to 5,000 a second, so the multiples are rough, and half of a nominal 5,000 is itself near the limit.

| Offered a second | | Charged late, % | Served a second, thousands | Of the rest, `busy` in 50 ms, % |
| --- | --- | --- | --- | --- |
| Target | | 0.1 | 90% of capacity | 95 |
| 9,000, after 1,500: J3's command | before | 2.2, 3.3, 2.1 | 1.9, 2.7, 5.1 | 66, 64, 72 |
| | after | **0.021, 0.019, 0.001** | 2.0, 2.1, 2.9 | 83, 83, 86 |
| 10,000, after 2,500 | before | 2.5, 2.1, 2.8 | 2.6, 3.6, 4.0 | 70, 73, 71 |
| | after | 0.004, 0, 0.044 | 2.7, 2.5, 2.1 | 89, 89, 90 |
| 15,000 | before | 1.8, 1.2, 1.0 | 1.9, 2.8, 4.4 | 73, 79, 80 |
| | after | 0.001, 0.001, 0 | 2.5, 2.8, 2.9 | 91, 88, 92 |
| 25,000 | before | 0.83, 0.51, 0.62 | 2.4, 2.9, 4.4 | 84, 83, 86 |
| | after | under 0.001 | 2.4, 2.9, 2.8 | 94, 94, 94 |
| 50,000 | before | 0.013, 0.037, 0.15 | 0.03, 0.04, 4.1 | 9, 12, 84 |
| | after | 0, under 0.001, 0.004 | 2.5, 3.2, 3.1 | 95, 93, 88 |

**Late charges meet the target in all fifteen runs, and the collapse at the highest rate is gone. Below that rate fewer are served:** 2,500 a second on average, against 3,200, though the old runs vary twofold. We infer that the smaller window makes smaller groups, which a starved core pays for. That was not traced.
On a crowded machine, once, a ramp that began in an overload charged 0.4% late in its first 6 s, and 0.02% in all. At twice the 4,795 that it found, 87% of that were served, and 0.07% charged late.
The time until taps were normal could not be told, since that core's p99 is over 100 ms before the surge too.

| | Before | After | Target |
| --- | --- | --- | --- |
| `-capacity 3000 -times 10 backlog`: riders served, % | 26, 31, 35 | **42, 30, 34** | 99 |
| Its 30,000 collects took, s | 15, 12, 10 | 11, 14, 13 | |
| `-gates 300 -rate 600 -gate-trip 80ms -patience 400ms gate-loss-1`: p99, ms | 202, 198, 195 | 198, 198, 197 | 200 |
| `gate-loss-5`: unserved of 12,000 | 74, 68, 75 | **36, 29, 44,** or 0.24 to 0.37% | 0.1% |
| `gate-gap`: charged late, with those on their way, % | 2.2, 1.6, 1.8 | **1.6, 1.8, 1.8** | 1 |

In the backlog riders go first only in the queue, and wait with the collects beyond it. That is the likely cause, and was not traced.
A restart of all gateways with 30,000 gates was tried once, on a machine whose load was 200 to 400. The load generators stalled for minutes, the run was not `ok`, and it shows nothing.

## What failed

- **A margin of twice the commit, always.** Commits of a steady 200 ms would then keep every rider out. It was dropped before it ran.
- **A window that shrinks gently,** for a leader that falls behind by degrees ([780](780-where-does-a-taps-time-go-after-one-round-trip.md)). With the lateness rising to 570 ms in 2 s and back, 13,123 of 25,000 taps were served with it and 13,129 without.
  A gateway cannot tell a queue that others make from its own, and a leader that falls behind is short of capacity. No rider with 400 ms could be served by it anyway. So that case still names pauses, and is left to the standbys' answers.
- **Pauses in proportion to the pressure,** and not to its square: 85 to 88% of capacity in the gateway's tests.
- **A token back for a copy that is answered promptly** did nothing for the loss by itself (76 unserved, then 86), and cost the overload's model 5% until it was kept to gateways that do not lag. It stays, though its gain was not shown.

## The marked test

`TestAnOverloadOfGatewaysThatAreSlowToRefuseChargesFewTapsLate` runs real gates against a stand-in gateway, which has one queue for reading and writing, no door before 200 ms, and no pause for a tap that is too old. No change to a gateway reaches it.
These rules for the gate were tried on it. It allows 20 late charges, and asks for about 5,000 served.

| Seeds 0 to 2 | Served | Charged late |
| --- | --- | --- |
| As it is | 637 to 750 | 139 to 216 |
| A `busy` with no pause counts as one of four times the gateway's lag | 4,905 to 5,400 | 383 to 454 |
| And the gate takes four times the lag off a tap's time | 4,897 to 5,733 | 93 to 148 |
| Or twice the lag, and eight times the delay on the way back | 4,787 to 5,275 | 46 to 76 |

Nearly all that are left came in the first 0.6 s, before any gate could have heard of the trouble. None was kept: they miss, and against a real gateway they would reserve the same time twice. The test is unchanged, and still fails.
