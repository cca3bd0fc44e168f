# 288: When should a gate leave a gateway that is slow, and not dead?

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
