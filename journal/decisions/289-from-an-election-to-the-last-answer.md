# 289: Where does the time go between an election and the last late answer?

**This is a record of its time.** Its figures are not those of today's code.

## The question for separate machines

When a site is lost, the first answers come up to 150 ms after the election, where the way explains 60, and the backlog takes 150 more ([248](248-what-a-lost-site-adds.md)).
Which steps take that time, does it help if gateways pace their backlogs, and which steps make the quiet p99?

One machine cannot say: its cores are full at this rate, and the lab's router delays every packet on those same cores.
25 machines, with nine gateways at 75,000 taps a second and a million accounts, give each gateway the national load and the leader most of its backlog.

## The answer

A scratch build timed each step. These are from 15 losses of the site with both leaders, on virtual machines with IFMA and packets of up to 60,000 bytes, for 22 core-hours. No run was audited.

| Step | ms |
| --- | --- |
| The last entry arrives, until the winner asks for pre-votes | 165 to 171 |
| Pre-votes and votes | 29 to 38 |
| Elected, until it accepts taps | **17 to 65, and now 17 to 20** |
| Until the gateways' backlogs are answered | 70 to 140 |

**The voter's log is usually a little shorter than the winner's.** The library's first append guesses that it is as long, and is refused. Our second went empty, to spare a slow follower megabytes at each heartbeat, so the entries left in the third round trip.
That took 34 to 65 ms in 8 elections of 11. A vote now says where its log ends, and the first append begins there: 17 to 20 ms in 4 of 4.

**The backlog is bound by the way, and not by cores.** The leader applied it in 50 to 100 ms of one core, as it came. Its link to its peer had been idle, so the first flight was the 83 KB of TCP's first receive window, and the next ten packets.
With packets of 1,500 bytes we expect some five more round trips, which was not measured.

## Every run

| Run | Code | Oldest tap at a gateway, ms | Longest wait at eight generators | At the ninth, whose host took up to 2.5 of its 4 cores |
| --- | --- | --- | --- | --- |
| a | lines compared by timeout, a first draft | 376, 378, 447 | 499, 702, 551, all nine | |
| b | and a paced backlog | 341, 343, 321, 311 | 443, 446, 500, 430 | 1,429, 2,219, 944, 855 |
| c | a second draft, unpaced | 335, 329, 406 | 349, 351, 426 | 347, 1,160, 560 |
| d | a third, paced, and the append from the vote | 321, 331, 326, 476 | 701, 500, 365, 2,209 | 2,767, 1,574, 665, 1,656 |

Run d began with a starved leader, and waits of 2.3 s, which the ninth's first figure includes. Its last loss had a gateway starved on purpose. The gates' traces led to most of [288](288-when-a-gate-leaves-a-slow-gateway.md).

## The quiet wait

| Cores taken from the leader's 8 | Commit: p50, p99 | At a far gateway | At a gate, but for starved generators |
| --- | --- | --- | --- |
| 0.1 and 0.2 | 15, 19 | 32, 36 to 40 | 34, **42 to 46** |
| 1.6 | 18, 23 | 36, 44 | 37, 47 |
| 3.0 | 20, 40 | 43, 71 | 44, **74** |

So on calm hosts the two round trips are 28 or 29 ms, reading and verifying 1.3, the sync and applying 0.5, the pauses between groups and commands about 2, and the gate's own link 2. The rest is the hosts.

## A rival, and what was not built

- **A backlog paced by the gateway's window** (e434e0a6), so that near gateways' young taps do not go ahead of far ones' old. The oldest tap's age beyond the silence was 86 to 129 ms, against 99 to 192.
  But the whole backlog took a round trip or two longer, and copies, which are older than a gateway knows, with it. Riders gained nothing that these runs could show.
- **A shorter election timeout** is the largest term left. It would turn a starved leader's stalls into elections.
- **Padding to warm the idle link** would save a round trip here, and more on a real network, but adds traffic just when a leader seems late.
