# 288: When should a gate leave a gateway that is slow, and not dead?

**This has been replaced.** The gateway reports its lag ([720](720-how-do-riders-pass-in-an-overload.md)).

## The problem

A gateway that its host starved kept its gates, and beside a lost site that cost up to 17 s ([248](248-what-a-lost-site-adds.md), [N960](../bugs/N960-a-starved-gateway-kept-its-gates.md)).
The simulation had no such gateway. It now has one that needs half of its cores and gets a third, in random slices, and it shows the same seconds.

## The choice

- **Lines are compared by their timeouts,** which remember that answers vary, where one quick answer resets a round trip. A preferred line may be slower than another by its own least round trip and 50 ms. So distance is excused, as `client`'s tests require, and a queue is not.
- **A slow line that is the only one left is a reason to dial.** Two slow lines are not, for that is an overload.
- **A slow verdict earns no trust,** and a line that is well is pinged every 250 ms while a tap waits. The pause that grew to a second is gone, and with it most of [N940](../bugs/N940-a-gate-trusted-a-dead-gateway-for-a-second.md)'s remainder.

## Each step

`starve` in `internal/flow`, with twelve seeds: 300 gates with standbys, 200,000 taps with the gateway starved and then 100,000 with another site lost too. Each row adds to the last that was kept. Any change redraws the history, so counts vary by a third for no reason.

| | Starved: p99, ms | And a site lost: over 500 ms | Longest of the median seed; of the worst, s |
| --- | --- | --- | --- |
| Before | 405 | 6,682 | 4.6; 10.3 |
| Timeouts compared, by itself (one seed, four hosts) | 39 to 65 | | up to 13 |
| A dial if the last line is `busy` or strained, no trust after a slow verdict, and lateness by the newest verdict | 64 | 1,358 | 1.4; 3.1 |
| Only the line in use shows a strain, by its own copy's time | 64 | 1,269 | 1.3; 2.2 |
| Any verdict frees a shed tap, and a prompt ping is no sample while taps wait. Real traces asked for both | 64 | 1,645 | 1.5; 2.9 |
| *Dropped:* a slow ping makes a line ill, and only a prompt verdict heals it | 64 | 1,517 | 1.3; 2.5 |
| Two silent sites hold a dial from the earlier ping | 64 | 1,347 | 1.2; 2.7 |
| The last line's own slack, not a strain, asks for the dial | 64 | 685 | 0.9; 1.2 |
| Without lateness by the newest verdict | 62 | 762 | 1.1; 1.9 |
| Waiting for a line is no retry, and a line that says `busy` is not silent | 62 | 411 | 0.8; 1.3 |
| The fixes below, and a ping after one timeout if several taps wait | **63** | **896** | **1.1; 1.4** |

With the starved gateway alone the longest wait is now 245 ms, and 399 with no standby. An allowance of 100 ms in place of 50 made that p99 101.

## Wrong guesses

- **That comparing lines could do no harm.** On separate machines it sent taps to a spare line at the site that was lost, and to a standby that had died in the election and so had no slow answer to its name. That cost a few taps up to 0.7 s.
  The first was traced, and the second inferred from its times. A gate now avoids a silent line's site, turns to no line that owes an answer, and takes no election for a strain.
- **That a tap should be late unless a newer one has had a verdict,** as in TCP's RACK. It gained little, and by reading it would copy a bulk sender's whole backlog.
- **That replacing rules would shorten the gate.** It grew by 24 lines. Without tests, `client/gate*` and `internal/flow` have 1,615 lines and 22 constants, against the release's 1,337 and 30.
  With `internal/gateway` that is 3,641 and 67, against 3,162 and 74. So the aim of fewer constants is met, and that of fewer lines is missed.

## What it costs

Where every verdict varies by tens of milliseconds, gates change lines for nothing, and try their way back. In a simulation of that, at the national rate for each gate, they sent 23% more copies than taps, against 11 to 14% before.
After a site's loss up to 3% of them dialled, against none. A gate with no standby opens a second line at its first `busy`.

A late draft and the old gate each ran once, side by side on eight cores each. On the narrow link of [147](147-gates-on-a-full-link.md) they were level: 18 seconds of 84 had a wait over 500 ms, against 15.
**In `stress overload` the draft was worse:** it served 31,400 taps a second in time against 37,600, and 47% of the rest heard `busy` against 64%. With the window of 5f7b7106, two more pairs were level: 30,900 and 40,200 against the old gate's 32,000 and 39,400.

## An overload that was called `unavailable`

In those two pairs 11,477 and 19,051 taps ended as `unavailable`, against the old gate's 10 and 1,130.

**The gate took a queue for distance.** It does not send a tap that has less time left than every line's round trip, and it always called that `unavailable`, even if the tap had just been told `busy`.
But a round trip includes the gateway's queue. Such a tap now ends as `busy` if a gateway has said so within 4 s, there was a verdict or a `busy` within 1 s, and no outage is known. What is sent does not change.

In one more pair, side by side with seed 2884, **14,851 taps were `unavailable` before the fix, all for that reason, and 95 after.** Of those, 85 followed a gateway's own `unavailable`. They served 30,900 and 30,700 a second in time, and both audits were `ok`.

The table is from the simulation, with one seed: 100 gates with no standby, four starved gateways that shed after 200 ms, and 19,831 taps of 400 ms in 10 s. Each cell has the taps that were confirmed, and those that were `unavailable`.

| A message costs a gateway | 0.3 ms | 0.5 ms | 0.8 ms |
| --- | --- | --- | --- |
| 1e115ef7 | 19,831; 0 | 1,943; 1,985 | 844; 4,056 |
| Before the fix | 17,196; 24 | 4,250; 2,092 | 924; 4,652 |
| That, with no dial at the first `busy` | 17,863; 17 | 3,902; 1,788 | 928; 4,124 |
| Or with no halving at a late `busy` | 10,979; 43 | 1,927; 2,526 | 587; 4,539 |
| **The fix** | 17,196; **0** | 4,250; **3** | 924; **73** |

So the second dial was a wrong guess. A gate that has heard nothing for a second, or no `busy` lately, still says `unavailable`.
`kestrel gate` opens at risk after either code, so the wrong one cost the agency nothing more.

Left open:

- The old gate has the same fault, and in the simulation as often. Which change made it more frequent in `stress` is not known.
- In the first column, at the edge of capacity, the newer gate confirms 13% fewer than the old, and 40% fewer if gateways shed after 100 ms. It sends four to five times the pings and twice the dials. That was not traced, or tried with real gateways.
