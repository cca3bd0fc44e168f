# 165: What does a fault cost a rider now?

**This is a record of its time.** Its figures are not those of today's code.

The gate's machine ([146](146-one-machine-for-a-gates-taps.md)), the gateway's queue ([150](150-where-an-overload-waits.md)), the judge ([155](155-when-a-leader-gives-way.md)) and the farewell ([158](158-a-restart-while-a-member-is-dead.md))
were built against a table of targets. This is that table measured. **No run lost a payment or gave a wrong answer, and most targets for the longest wait are missed.**

## The latest table

After [221](221-where-a-failovers-time-goes.md). Waits are in ms, one figure a run. **A lost site still misses 350 ms at 30,000 a second, and with drift 500.**

**On a separate 32-core EPYC without IFMA,** with 200,000 accounts, 67cda4a8 and 44c8b0aa ran in turn. The site's cases had 30,000 a second and 15 ms between sites, and the others 10,000.
There was time for two rounds of three. In the first the host withheld so much that the site's cases gave no figure, and the older commit's are void. In the second it withheld a tenth of the newer commit's time, and none of the older's.

| Case | Target | 67cda4a8 | 44c8b0aa | |
| --- | --- | --- | --- | --- |
| `site-2gw`: longest; over 500 ms | 350 | 448; none | 411; none | missed (a, b) |
| `site-2gw-drift`: the same | 350 | 1,782; 4,578 | 1,390; 753 | missed (a, c) |
| `leader-kill`: longest | 221 | 197 | 222, 225 | missed narrowly (d) |
| `leader-pause` | 221 | 238 | 374, 194 | 1 of 2 (d) |
| `leader-cut` | 221 | | | no figure (a) |
| `rolling` | 183 | | 46, 163 | met |

**On six cores of a machine with a load average of 110 to 300,** with IFMA, d3e6e7d8 had 5,000 a second, 1,500 gates and 50,000 accounts. That is half the load of the targets, so no row here shows one met.

| Case | Target | Measured | |
| --- | --- | --- | --- |
| `gateway-kill`: longest | 100 | 119, 170, 53 | (d) |
| `gateway-pause` | 100 | 41, 1,141, 48 | (d, e) |
| `gateway-cut` | 100 | 51, 84, 47 | (f) |
| `rolling` | 183 | 1,152, 149, 181 | (d, e) |
| `leader-starved`: p99; over 500 ms | 100; none | 159, 178, 114; none | (g) |
| `gate-loss-5`, 40 ms away: over 500 ms | 0.02% | 0.004%, 0.002%, 0.01% | no collapse, with a relay for each gateway (f) |
| `all-restart`: until taps are quick, s | 5 | 15.75, 7, 7.25 | cause 6 below |

The other rows were not run again.

- **a.** Every case that cuts packets failed there, on both commits, and the reason was not printed. `leader-cut` caused no failover, so we infer that the cut could not be made. The lost site then sent resets, and those runs' audits are not known to have passed.
- **b.** The election and its round trips take about 240 ms, and a tap's own way 30 to 60. The rest was not traced at this rate. At 6,000 a second it was the backlog on idle connections.
- **c.** Not traced.
- **d.** The election timeout is 170 ms of a leader's figure. The load generator was 8 to 82 ms late in the leader's missed runs, and 47 to 155 in the others.
- **e.** A wait of just over a second suggests a gate's empty budget. It was not traced.
- **f.** One run of each failed its audit after the load: all three replicas stayed one final block behind the base chain. By reading, that was the audit: a replica reports its last final batch, hurried blocks had none, and the next was 128 s from final. The audit now goes on hurrying.
- **g.** The leader is late by less than an election timeout, so it keeps the lead. In the one run that was traced, no election was held.

`promisecheck -faults sites` at d3e6e7d8, on the same six cores, held promise 101 twice with seed 564105, each time with one fault undecided for a stall, at 557 and 680 ms.
With seed 564205 it broke twice, at 0.9 and 1.6 s, just after a paused site had resumed, and four collects of final requests got no verdict (promise 27). Neither was traced.

## The first table

`lab/stress -accounts 200000` at cf0f8ce9, on a 32-core EPYC without IFMA, with real syncs on one disk. That is a fifth of the accounts of the review that set the targets.
The runs are short: `-duration` gave each kill, pause and cut one turn, and each loss of packets 10 s.

At 10,000 a second three clusters ran at once, on 12, 10 and 10 cores, and the host withheld 1 to 3% of their time. So a longest wait there includes stalls of the machine, and the load generator was up to 125 ms late.
At 30,000 a second, with 15 ms between sites, one cluster had the machine. Waits are in ms, one figure a run.

| Case | `a67a205` | Target | Measured | |
| --- | --- | --- | --- | --- |
| `site-2gw`: longest | 15,300 | 350 | 528, 553, 3,017. p99 178, 167, 162; over 500 ms: 1, 3, 10 | missed (1) |
| at 30,000 | | 350 | 3,134, 3,024, 3,098. p99 407, 420, 382; over 500 ms: 983, 938, 689 | missed (1) |
| `site-2gw-drift`: longest | 15,300 | 350 | 2,996, 1,967, 3,001. p99 163, 156, 163; over 500 ms: 13, 7, 32 | missed (1) |
| at 30,000 | | 350 | 3,057, 3,056, 3,046. p99 451, 700, 464; over 500 ms: 1,296, 5,827, 1,180 | missed (1) |
| `site-d3`: ready after the start, s | never | 3 | 1.3, 1.3, 1.3; at 30,000: 1.4, 1.4, 1.3. Longest 853, 2,016, 701; 3,316, 2,049, 1,950 | met |
| `site-d3-base`: the same | never | 3 | 0.4, 0.4, 0.4; at 30,000: 0.8, 0.6, 0.7. Longest 255, 215, 217; 2,023, 1,976, 2,016 | met |
| `gateway-kill`: longest | 184 | 100 | 122, 91, 73 | 2 of 3 (2) |
| `gateway-pause` | 263 | 100 | 161, 62, 59 | 2 of 3 (2) |
| `gateway-cut` | | 100 | 73, 68, 77 | met |
| `leader-kill`: longest | 198 | 221 | 238, 259, 781 | missed (2) |
| `leader-pause` | 221 | 221 | 322, 190, 279 | 1 of 3 (2) |
| `leader-cut` | 205 | 221 | 347, 241, 217 | 1 of 3 (2) |
| `rolling` | 183, 511 | 183 | 242, 235, 635 | missed (2) |
| `leader-starved`: p99; over 500 ms | 568; 6,983 | 100; none | 201, 554, 205; 582, 4,433, 489. Longest 2,861, 5,070, 2,140 | missed (3) |
| `leader-loss-2`: the same | 451; 1,550 | 100; none | 23, 29, 23; none | met |
| `gate-loss-1`: p99 | 102 | 40 | 35, 34, 33 | met |
| `gate-loss-5` | 301 | 120 | 38, 38, 37 | met |
| the same, 40 ms away: over 500 ms | 0.37% | 0.02% | 61%, 0.006%, 92% | 1 of 3 (4) |
| `overload`: of capacity, served in time | under 10% | 80% | 61%, 77%, 61% | missed (5) |
| of the rest, told `busy` in time | | all | 53%, 62%, 47% | missed (5) |
| slow afterwards for, s | 50 | 2 | 4.75, 1.25, 3.75 | 1 of 3 (5) |
| `all-restart`: until taps are quick, s | 8 | 5 | 10.5, 10, 10.75 | missed (6) |
| N112 | 80 s | 30 s, or shown to be needed | [152](152-the-hold-after-a-series-of-reorgs.md) | shown |

At rest, at 10,000 a second on all 32 cores, the review's own script ran each release in turn with its own load generator, for 12 s:

| | p50 | p99 | Cores that the nodes used |
| --- | --- | --- | --- |
| `a67a205` | 2.8, 2.9, 3.0 | 6.5, 6.4, 6.6 | 7.5, 7.5, 7.7 |
| cf0f8ce9 | 3.9, 3.8, 3.8 | 7.9, 7.7, 7.7 | 6.4, 6.5, 6.5 |

So a payment costs 14% less, and **the p99 is 1.2 ms worse.** That is about what groups and rounds of a millisecond should add ([166](166-what-a-round-costs.md)), though this pair does not single them out.

Half an hour at 100 a second, on eight cores of a machine with a load average of 13 to 80, had no election in either group. Its longest wait was 172 ms.

## Why

1. **Some taps wait for their gate's budget,** which the failover has emptied. Hence the whole seconds. They are left on a dead line ([N631](../bugs/N631-a-tap-lay-on-a-dead-line-for-seconds.md)),
   or shed with a gateway's backlog ([N630](../bugs/N630-a-failover-was-taken-for-an-overload.md)). Both were worked on [after this table](#since).
2. **Not established.** In each case's worst run the load generator was itself 15 to 125 ms late, and the election timeout alone is 160. The review's runs had 12 cores to themselves, and most kept the replicas' data in memory.
   These cases were not run in turn with `a67a205`, so "no worse" is not shown either way.
3. **The lead moves after a second or more,** by when taps were quick again. Followers must first find the leader late for an election timeout, and it must then run often enough to agree and to hand over. Taps that are shed meanwhile meet cause 1.
   A verdict within 500 ms would also fall on the stalls that a quiet half hour must ride out.
4. **A collapse, which in one run outlasted the load.** The lab delays all the gates' packets in one thread, with room for 65,536. On 16 cores one more run had 2 taps of 59,962 over 500 ms, and on 8 one collapsed,
   with `status` unable to reach any gateway through that thread. We infer that the thread is a full link, on which copies and TCP's repeats feed the congestion ([147](147-gates-on-a-full-link.md)). A real link that is full and has so deep a queue would do the same.
5. **All twelve nodes share four cores,** which carry 13,800 a second, and were sent 36,000. Reading and refusing taps takes its share, and a gateway that waits for a core cannot say `busy` within the gate's 400 ms.
   Nearly all the others ended as unknown at 400 ms, so a real gate opens at the agency's risk, and 2 to 3% of all taps were charged so. At 25,000 a second, 92% of capacity was served and 85% of the rest heard `busy`.

   400 ms is the default of `kestrel gate`. **A caller of `client.Gate` that gives a longer deadline, or none, hears `busy` only at its end,** as that API promises to keep trying.
   With 35 s, half of capacity was served in time, and taps were still slow 25 s afterwards.
6. **The cores are full.** Twelve nodes start on the same 12 cores on which 3,000 gates make 6,000 handshakes, and the load generator ran 5 s late. The nodes were seen ready after 4.9 to 6.1 s, and the rest is a backlog of 100,000 taps.
   It is slower than the review's 8 s, on another machine.

## Since

These ran on eight shared cores of a crowded machine, each pair in turn.

| | Longest | Over 500 ms |
| --- | --- | --- |
| `site-2gw`, 6,000 a second, 15 ms between sites | 3,015, 1,970, 3,041 | 16, 10, 14 |
| with N631's fix alone | 327, 542, 322 | 0, 1, 0 |
| `site-2gw-drift` as in the table, with both fixes | 268, 222, 220 | none |
| `site-2gw`, 10,000 a second, 15 ms between sites, with neither | 3,250, 3,046, 2,951 | 4,785, 23, 7 |
| with only the whole backlog offered to a new leader | 2,960, 3,101, 3,021 | 3,031, 361, 10 |

In the first of those last pairs the load generator was 500 ms late. Only one of the six runs shed anything, and it had the change, so **that change has shown its gain only on a simulated clock.**
Two earlier runs without it shed 867 and 1,429 taps.

## Wrong guesses

- **That four clusters would fit on the machine.** On 8 cores each, the quiet p99 was tens of milliseconds or seconds, and the first sitting showed little but the tail of 3 s.
- **That the tail was payments held for their sender's gaps** ([151](151-gaps-that-are-still-being-filled.md)). Free retries for young taps that heard `busy` made one run worse, and sent six copies of each tap in the simulated overload. They were not kept.
- **That unknown outcomes in an overload came from late copies.** A gate now sends none with under 300 ms left while gateways shed. 24% of taps were unknown in one run before that, and 27 to 41% after, on a fuller machine. It shows no gain.

## Unexplained

Four of the first 75 or so runs hung. In the one that was caught alive, the cluster never became ready: a gateway's process was alive, had logged nothing and did not listen. It did not recur in some 280 more clusters, nor in 400 starts of that gateway alone.
