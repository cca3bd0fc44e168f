# 292: Which of the targets for faults are met?

**This is a record of its time.** Its figures are not those of today's code.

`go run ./lab/stress table` now runs every row of [165](165-what-a-fault-costs-a-rider.md) three times, and judges it. A round has 19 minutes of load.
**There was machine time for one to three runs of a row, so a row with under three is not yet shown to be met.** These are all the runs of the full cases on committed code.

Unlike 165's they have a million accounts and their whole length, so a kill, pause or cut comes four times. Each had 8 cores, or 16 where it says so, and most had other cases beside them. The review that set the targets had 12.

| | Machine | Commits |
| --- | --- | --- |
| A | 32-core EPYC with IFMA, its other half crowded | 5f7b7106, or 703e75ee where marked † |
| B | a separate one without IFMA | ff410efc and then 5f7b7106, which differ only after a `busy` |

Waits are in ms, one figure a run.

| Case | Target | Before (entry) | Measured | |
| --- | --- | --- | --- | --- |
| `site-2gw`: longest | 350 | 528 to 3,017 (165) | A: 189 | met |
| `site-2gw-drift` | 350 | 220 to 268 (165) | A: 188†, 206, 193 | met |
| `site-2gw` at 30,000/s and 15 ms, 16 cores | 350 | 411 (165) | B: 490, 423 | **missed** (1) |
| `site-2gw-drift` likewise | 350 | 1,390 (165) | B: 466, 464 | **missed** (1) |
| `site-d3`: ready, s | 3 | 1.3 (165) | A: 1.2. At 30,000/s, B: 1.4, 1.4 | met |
| `site-d3-base` | 3 | 0.4 to 0.8 (165) | A: 0.3. At 30,000/s: 0.5 | met |
| `gateway-kill`: longest | 100 | 53 to 170 (165) | B: 186, 147 | **missed** (2) |
| `gateway-pause` | 100 | 36 (274) | B: 82, 119 | **missed** once (2) |
| `gateway-cut` | 100 | 47 to 84 (165) | A: 51 | met |
| `leader-kill` | 221 | 198 (274) | B: 219, 209 | met |
| `leader-pause` | 221 | 194, 374 (165) | A: 196. B: 303, 246 | **missed** on B (3) |
| `leader-cut` | 221 | 217 to 347 (165) | A: 200† | met |
| `rolling` | 183 | 46, 163 (165) | B: 178, 110 | met |
| `leader-starved`: p99; over 500 ms | 100; none | 76; none (254) | A: 87; none. B: 137, 252; 15, 92 | **missed** on B (4) |
| `leader-loss-2` | 100; none | 23 to 29; none (165) | A: 34; none | met |
| `gate-loss-1`: p99 | 40 | 30 (274) | B: 32, 33 | met |
| `gate-loss-5` | 120 | 37 to 38 (165) | A: 43 | met |
| the same 40 ms away: over 500 ms | 0.02% | 0.001% (274) | A: 0.001%. B: 2.2%, 0.05% | **missed** on B (5) |
| `overload`, `-capacity 30000`: served | 80% | 61 to 77% (165) | A: 91%. B on 16 cores, at 5f7b7106: 63%, 48%, 53% | **missed** on B (6) |
| of the rest, `busy` in time | all | 47 to 62% | A: 52%. B: 54%, 50%, 52% | **missed** (6) |
| slow afterwards, s | 2 | 1.25 to 4.75 | A: 1. B: 11, 53, 28 | **missed** on B (6) |
| `all-restart`: slow for, s | 5 | 20.5 (252) | A: 8.75†. B on 16 cores, twice each: 6.25, 5.25, 5.5, 5.75 | **missed** (7) |
| A series of reorgs | 30 s, or shown to be needed | 80 s | [152](152-the-hold-after-a-series-of-reorgs.md), whose test runs in CI | shown |

No run broke a promise. A's `all-restart` was not `ok`, because the load generator sent 1% of its taps over 5 s late.

## Why

1. **The election takes some 220 ms, the backlog 70 to 140, and a tap's own way 35** ([289](289-from-an-election-to-the-last-answer.md)). That leaves nothing to spare, and the generator was up to 70 to 287 ms late. No tap waited 500 ms.
2. **Fifteen of the sixteen faults cost 48 to 82 ms,** and one 115. The longest waits came after a gateway had returned, and in the kills the generator was up to 167 and 115 ms late. We infer handshakes on the shared cores.
3. **Four of the eight pauses cost 206 to 216 ms.** The election timeout is 170 of that, and the generator was up to 92 ms late. The rest was not traced.
4. **Not traced.** The longest waits were 945 and 964 ms, against 132 on A. We infer that without IFMA the leader has far more to do on its quarter of a core, for the seconds that the verdict takes ([254](254-a-leader-that-is-short-of-cores.md)).
5. **Not traced.** The generator was up to 537 and 250 ms late, on cores that also delay every packet.
6. **The gateways lack the cores to refuse in time, and B's capacity was overstated** ([293](293-who-should-shed-an-overload.md), which has ff410efc's runs). A† at 60,000 a second served 29,400, told 42% of the rest in time, and was slow for 2.25 s.
7. **The generator's own handshakes keep it from sending** ([294](294-what-taps-wait-for-after-a-power-cut.md)).

## Lines

Both goals are missed. `raft` has 7,757 lines against 6,618 ([253](253-what-the-extra-lines-of-raft-buy.md)). `flow`, the gateway and `client`'s gate have 3,677 against 3,162.

## The time that is not the case

At 10,000 a second on 8 cores, a run took 13 to 16 s to set up, and takes 11 to 13 now that its parts overlap. The audit takes 7 more.

## The ranges over all these runs

They are for `go run ./lab/stress table`, at 10,000 taps a second, with nodes and gates on 8 or 16 cores of one server, some without IFMA.

| Fault | p99, ms | Longest wait |
| --- | --- | --- |
| A gateway fails | 19 to 105 | 0.19 s |
| The leader fails | 86 to 125 | 0.30 s |
| The leader is starved | 87 to 252 | 0.96 s |
| A site fails, with both leaders and two gateways | 9 to 29 | 0.21 s |
| The same at 30,000 a second, with 15 ms between sites | 83 to 171 | 0.49 s |
| Gates lose 5% of their packets | 43 | 0.14 s |
| The same from 40 ms away | 220 to 549 | 0.91 s |

After every node restarts, taps are quick again in 5 to 9 s. Sent 90,000 a second, four cores serve 14,000 to 27,000 in time, and only half of the other taps hear `busy` within 400 ms.
