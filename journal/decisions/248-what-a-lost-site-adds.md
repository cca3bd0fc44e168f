# 248: What does the loss of a site add, and how much of it is needed?

**This is a record of its time.** Its figures are not those of today's code.

## The question for separate machines

At 100,000 taps a second, losing the site with both leaders cost some taps 4 s, and packets were dropped ([232](232-a-national-rush-hour-at-three-sites.md)).
Which packets overflow the queues, what makes the seconds, and does any tap wait 500 ms once a failover adds only what it must?

One machine cannot say. Its cores are full at that rate before any fault, and it has no interface whose queue could overflow.
19 machines of 8 cores are the fewest that give each gateway, replica and load generator an interface of its own, as in 232.

## The answer

- **The target is still missed, narrowly.** At 30 million accounts, the last code's six losses cost 0.39 to 0.53 s, and four cost no tap 500 ms. Of the twelve before, one met the target.
- **While no gateway was starved,** the longest wait at that size was 0.39 to 0.58 s. That took twelve gateways. With six, the changes took it from 4.0-4.8 s to 0.9-1.0.
- **A gateway that its host starves has cost seconds, up to 17.** Both runs of 6cd7528d had one. The last code has not met one.
- **No confirmation was lost** in the four runs that were audited, of 89 million taps.
- **A power cut of every server** stopped confirmations for 30 s, of which 6 were before the restart. Taps were quick again after 60 s.

## Every run

Virtual machines with IFMA on shared hosts, 152 cores in all, for 227 core-hours. 100,000 taps a second from 18,000 gates, with 15 ms between sites.
Traffic goes through tunnels that use the machines' cores, carry about 100,000 packets a second, queue 2,000, and have packets of up to 60,000 bytes. So speeds are not a real network's.
Runs 1 to 6 had six gateways and six load generators of 8 cores, and the others twelve and twelve of 4. Until run 13, a scratch build of the generator counted messages and traced slow taps.

Runs 1 to 10 had a million accounts, cut a site off for 6 s, and **were not audited.** Runs 11 to 14 had 30 million and cut it for 12 s. *Taken* is the most cores that a host took from a gateway or replica, on average over the run.

| Run | Code | Longest wait at each loss, s | Gateways' drops, thousands | Taken |
| --- | --- | --- | --- | --- |
| 1 | 3ea9b2c2 | none: the faults came after the load | | 1.6 |
| 2 | a first draft: lateness is no fault | 3.9, 3.4, 4.0 | not recorded | 1.0 |
| 3 | 3ea9b2c2 | 4.8, 4.6, 4.0 | 68, 77, 67 | 1.9 |
| 4 | nearly 66422ffb: gate, gateway and election | 0.83, 1.84, 0.88 | 19, 46, 5 | 3.7 |
| 5 | and wide receive windows | 0.88, 1.02, 0.90 | 17, 25, 4 or more | 2.8 |
| 6 | and a paced backlog, with a bug | 4.1, 1.09, 1.41 | 15, 13, 16 | 3.5 |
| 7 | as 5, and a lost line may be left for an ill one | 0.85, 0.36, 0.54, 0.54, 0.44, 0.36 | 2 in one | 1.0 |
| 8 | the same | 0.53, 0.45, 0.45, 0.59 | none | 0.9 |
| 9 | no BBR | none: a slip in that change crashed the gateways | | |
| 10 | as ffabbf2e: no BBR | 0.55, 0.52, 0.47, 0.52, 0.54. A sixth showed no failover | next to none | 2.0 |
| 11 | the same | 0.54, 0.52, 0.58, 0.41 | 0.7 in one | 1.5 |
| 12 | 6cd7528d | 5.3, 1.1, 2.2, 5.5 | up to 12 | 1.7 of a gateway's 4 |
| 13 | 6cd7528d | 16.8, 6.8, 0.66, 1.02 | up to 30 | 2.0 of a gateway's 4 |
| 14 | 8e4ca261, with N920's fix | 0.505, 0.39, 0.48, 0.41, 0.53, 0.42 | 0.3 in one | 1.0, and 0.7 of a gateway's 4 |

In run 11, 49, 20, 817 and 0 taps waited over 500 ms. In run 10 a starved replica cost 2.3 s between two losses. Eight starved machines were replaced between runs, and others were starved next.

**Runs 12 and 13 were slow before any fault,** with a median second's p99 of 264 and 361 ms. In run 12, 98% of the slow taps that were traced were at gates that used its two starved gateways.
We infer that the hosts are the difference from run 11. But the code differs too, by 77d7e290 among others, and the two were not run in turn.
Runs 2 to 13 also had [N920](../bugs/N920-a-gate-preferred-a-dead-gateway-to-its-standby.md), which the change to the gate made worse. Its part in these waits is not known.
After run 12's power cut one unfunded fare was told `spent`, and moved no money. The followers were killed in it, but their disks lost nothing.

## A second question: the hosts, or a regression?

Did the hosts make runs 12 and 13 slow, or did the code since ffabbf2e: the closed window, logs that pass the kernel's cache, huge pages, or the generator's new loops and timers? And what does a loss cost with N920's fix?

One machine cannot say, for the reasons above. Run 11's 31 machines are the fewest that compare with it: with six gateways, dropped packets alone cost a second.

**Run 14 shows no regression in what a loss costs.** It has all of those changes, and its waits are run 11's or a little less.
So we infer that the seconds needed the starved hosts. It cannot tell their part from N920's, since both went at once, nor whether the newer code bears starvation worse. The old and the new were not run in turn.

It had run 11's layout on new machines, the ordinary generator, seed 2501 and 270 s of load, for 36 core-hours. Every 35 s both leaders were brought to the next site, which was cut off 6 s later.
All 26,995,624 taps were answered, and the audit was `ok`, with level lags. Over the whole run the p50 was 43 ms and the p99 109, and 156 taps waited over 500 ms.

| Second | New sequencer leads, ms after the order to cut | Longest wait, ms | Over 500 ms | Most cores taken from a gateway; a replica | Gateways' drops |
| --- | --- | --- | --- | --- | --- |
| 10-60, quiet | | 372 | 0 | 1.0; 2.1 | 0 |
| 67 | 370 | **505** | 1 | 1.3; 0.8 | 0 |
| 102 | 270 | 393 | 0 | 1.3; 2.9 | 0 |
| 137 | 310 | 481 | 0 | 0.9; 1.2 | 0 |
| 172 | 350 | 412 | 0 | 1.4; 1.2 | 270 |
| 207 | 340 | **525** | 155 | 1.4; 1.2 | 0 |
| 242 | 340 | 417 | 0 | 0.6; 0.5 | 0 |

A loss's figures are for the 4 s around it, and the order's time is known to 50 ms. The generators' interfaces dropped 617 packets in all. No site's return cost a tap 400 ms.

- **Run 13 agrees, by the same measure.** Its losses of 16.8 and 6.8 s came while a host took 2.7 of a gateway's 4 cores. At 1.6, the same processes cost 0.66 and 0.68 s, and then 1.02 later in that cut.
- **The quiet p99 still misses 50 ms.** It was 91 in the median second, with a p50 of 46, while the leader's host took 2.1 of its 8 cores. Over the whole run that median was 71. The bare echo's p99 was 76 at the slowest generator.

Before it came a rehearsal of 20 s on 300,000 accounts, with no fault or audit. Eleven generators' logs were kept, with p99s of 71 to 92 ms and a longest wait of 157.
A gateway and a generator that lost 1.4 and 1.3 cores in it were replaced. There was no other run.

## What was counted

For the 5 s from a loss, in thousands:

| | Further copies | Pings | Told to try again |
| --- | --- | --- | --- |
| Run 3 | 80-95 | 79-96 | 0.1-8 |
| Run 2 | 64-73 | 38-48 | 0.4-6 |
| Run 5, the first two | 37-39 | 28-33 | 0 |
| Run 11 | 23-48 | 23-33 | 0 |

In the simulation, for 2,000 taps, the sites that were left got 835 further copies and 1,066 pings. A version close to run 4's sent them 362 and 524.

## The causes

1. **Gates took an election for their gateway's fault** ([N860](../bugs/N860-an-election-made-every-gate-doubt-its-gateway.md)). A gateway's packets rose from 33,000 a second to 100,000 before the first answer. Drops began with the answers.
2. **The seconds were the gate's budget** ([N861](../bugs/N861-a-tap-waited-seconds-for-a-token.md)), mostly after a gateway had shed the end of the backlog. Dropped packets alone made about one second.
3. **BBR held the new leader to four packets for 200 ms.** `ss` showed it in run 8's slowest loss, and three earlier backlogs drained at that very rate. We infer that an idle connection puts off BBR's probe of the round trip until its first burst.
   Connections between nodes now use CUBIC or Reno in its place, and none of runs 10 and 11 showed that plateau. Those give way more to loss, which was not measured. Wide receive windows showed no gain by themselves.
4. **The first candidate often had the shorter log,** which [221](221-where-a-failovers-time-goes.md) had not seen. The other now campaigns at once: 8 ticks fewer in the model, or 40 ms.

A gateway also checks the backlog during the election, and sends each gate's taps together. Neither was timed alone.

What is left: the first answers come 290 to 450 ms after the oldest tap, and the backlog takes 150 ms more. The cut itself took some 100 ms to reach every machine.

## Wrong guesses

- **That fewer packets would end the seconds.** Run 2 halved the pings and kept them.
- **That the window could open for any silence.** A flood would then pass the queue in which addresses take turns. A test of that failed on a crowded machine, and the window now stays shut after an overload (77d7e290).
- **That a backlog could be paced by the age of its first tap.** Sorted by gate, that may be a young one, and run 6 stalled for 150 ms. So pacing has had no fair trial.
- **That the gate would get shorter.** It has 1,486 lines, against 1,459 before and the release's 1,337.

## Left open

- **A starved gateway keeps its gates.** Its timeout grows with its slowness, and a first gateway within some 300 ms of the nearest counts as near enough, which `client`'s tests require.
  Trusting a line after a slow verdict may make gates stay longer still. That was not compared with the old gate, nor were the lossy and overload cases of `lab/stress` run again.
- **The quiet p99 misses 50 ms:** 82 in run 11's median second and 91 in run 14's, on busier hosts than 232's. Nothing was changed for it.
- **Dials.** A gate draws its standby anew once it learns the sites, so 18,000 gates make 51,700 dials for 36,000 lines. That may be 232's storm, since the load's start brought none. A loss of over 8 s brings thousands more: in run 14, some 4,000 during each, and 22,000 at each return.
- `site-2gw-drift` and `gateway-pause` were not run again. N861's third cause fits the latter's wait of a second.
