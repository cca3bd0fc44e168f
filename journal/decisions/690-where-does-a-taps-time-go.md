# 690: Where does a tap's time go?

**This is a record of its time.** Its figures are not those of today's code.

## The question for separate machines

With five members, protocol 5, 100,000 gates and 100,000 taps a second at three sites, which steps make the typical wait and the slowest 1%, how far is each from its limit, and what gives way first as the rate rises?

One machine cannot say. Its cores are full at that rate with three members, it cannot hold the state in thirteen nodes, and its sites would share one disk and one kernel.
The layout of [290](290-a-lost-site-at-full-size-again.md), with five members in each group, is the smallest that gives each node a machine: 38 of them.

## The first table

**It is not at full size.** It has 50 million accounts in the genesis and 50,000 gates. 200 million did not fit in 32 GB at that commit (c4c28f0d), and 100,000 gates did not get connected: see below.
The rate is the full one: 100,000 taps a second for four minutes, with a tenth declined and ten seconds of 200,000. Sites are 15 ms apart, and gates stand at them but take any gateway, so two in three cross to it.
The machines are virtual EPYCs with IFMA, on crowded hosts. Traffic goes through tunnels that use their cores, in packets of up to 60,000 bytes. There was one run, seed 6901, and `lab/where` made the tables.

All 24,995,137 taps had a verdict, the audit was `ok`, and the lags were level. **The wait was p50 62 ms and p99 313, against a target of 50,** and 53,317 taps waited over 500 ms.
Before the burst the median second had 59 and 169.

**The limit is 18 ms:** one round trip, since a second site must hold the tap, and 3 ms to read, verify, sync and execute it. Today's route has up to three round trips: gate to gateway, gateway to leader, and leader to its peers.
The typical tap takes 3.3 times the limit, and the slowest 1% over 9 times.

Seconds 10 to 155, in ms. A step's times are from one tap in 64. The last three columns rank the machines by their own p99.

| Step | Limit | p50 | p90 | p99 | Middle machine | At 90% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gate to gateway and back: a bare echo, before the load | 0 | 35 | | 82 | | | |
| Waiting for a verifier | 0 | 0.3 | 2.4 | **69** | 69 | 100 | 121 |
| Verifying its group | 0.3 | 0.4 | 2.1 | 11 | 9 | 22 | 24 |
| Waiting to be sent | 0 | 0.8 | 2.1 | 6 | 5 | 12 | 12 |
| At the sequencer, and the way there and back | 16 | **39** | 67 | **137** | 131 | 163 | 187 |
| of which: gathering a command | 0 | 1.0 | 2.2 | 4 | | | |
| replicating | 15.4 | **19** | 28 | **71** | | | |
| (each replica's write and sync) | 0.4 | 0.4 | 1.5 | 7 | 4 | 15 | 15 |
| executing | 0.3 | 0.6 | 2.0 | 9 | | | |
| Answering, with any lookup or refusal for want of room | 0 | 0.1 | 0.7 | 7 | 5 | 220 | 230 |
| Then, off the rider's path: a base node settles a block of 200,000 | 130 on 8 cores | 312 | 882 | 1,333 | 1,240 | 1,660 | 1,660 |

The echo is that of the slowest load generator, so it does not add up with the rest. A tap's batch was in a block within two (p99), and is final 64 later, so that wait is the rule's 128 s and at most 4 more.
The limits for work are from the study's floors: about 4 µs to verify a signature in a large group, and 1 µs to execute and hash a fare.

| Machines | Computing, % | Kernel and sending | Disk wait | Taken by the host | Idle | Disk busy, % | MB/s written | sent | GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 gateways, 4 cores | 11 | 28 | 0 | **25** | 36 | 0 | 0 | 4 | 1 |
| The leader, 8 | 19 | 19 | 1 | 7 | 54 | 18 | 25 | 54 | 10 |
| All 5 replicas | 9 | 10 | 1 | 12 | 67 | 20 | 27 | 11 | 10 |
| 5 base nodes, 8 | 8 | 4 | 0 | 7 | 80 | 6 | 28 | 17 | 11 |
| 3 followers, 8 | 8 | 2 | 0 | 1 | 89 | 4 | 24 | 0 | 11 |
| 12 load generators, 4 | 9 | 28 | 0 | 14 | 48 | 0 | 0 | 5 | 7 |

**The typical tap waits for distance.** Its own work and queues come to 3 ms of the 59, and the machines are mostly idle. The cure is in how they coordinate: the nearest gateway, and one round trip.

**The last ones were last because their machines were slower.** The two gateways with the longest queues had lost 39% and 52% of their cores to their hosts, and the quickest 6%. The replica that shares the leader's site had lost 38%.
Gateways at the leader's site queued 13 to 31 ms at the 99th percentile whatever their hosts took, and the others 58 to 118. We infer that the far ones' windows fill when commits are late, which turns a slow moment at the leader into a queue. That was not traced.
Only far gateways dropped packets, 25,000 in all, and the load generators 47,000.

**The burst is bound by the edge.** At 200,000 a second the p50 was 76 to 179 ms and the p99 343 to 676, of which up to 398 passed before the load generator sent the tap. The leader's executing rose to 25 ms at the 99th percentile.

### What gave way first: 100,000 gates

A gateway that may open 20,000 files holds 15,000 lines, so twelve hold 180,000, and 100,000 gates want 200,000. **Being 10% short of room kept the cluster from ever settling.**
A full gateway evicts a line for each that it takes, and the evicted gate dials again. After three minutes no load generator had finished connecting, while a gateway spent 1.6 cores and 27,000 packets a second on no taps at all.
A gate with one good line should stop asking for a second that costs another gate its own.

### A wrong guess

That the gates of the earlier runs had stood at the sites. They crossed no distance, so this run's 62 ms does not compare with their 40.

## A second question

With the keys in one pool and the rows packed, what does a cluster whose accounts were opened by deposit cost in memory and in wait, with all 100,000 gates?
That takes 21 gateways, so that those of two sites can hold every line, and 18 load generators. The gates cross no distance, as in the earlier runs.

The same run's last minute asks what five members cost riders when the leaders' site is cut off, in a reorg of 40 blocks, and when two replicas are lost.

## The second table

One run of 82298323, seed 6902, on 53 machines: **30 million accounts that deposits opened, and 100,000 gates,** with the same traffic. The two runs took 165 core-hours.
It is still not at full size. A deposit leaves about 450 bytes on a base node's disk, and these machines had 24 GB free. The audit needs 18 GB at this size too.

All 24,995,552 taps had a verdict and the audit was `ok`. The lags were not level, since the reorg came just before the end. **The wait was p50 48 ms and p99 3,278.**
Most of that tail was in the load generators: five of the 18 were starved until they dropped packets, and sent taps up to 8 s late. Before the burst the other 13 had a p99 of **104 to 112 ms** in their median second, and the median second's p50 over all was 44.

Seconds 10 to 155, in ms:

| Step | Limit | p50 | p90 | p99 | Middle machine | At 90% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Waiting for a verifier | 0 | 0.2 | 0.8 | 7 | 4 | 21 | 50 |
| Verifying its group | 0.3 | 0.2 | 0.6 | 4 | 2 | 9 | 21 |
| Waiting to be sent | 0 | 1.1 | 2.3 | 4 | 4 | 7 | 11 |
| At the sequencer, and the way there and back | 16 | **38** | 58 | **96** | 87 | 110 | 129 |
| of which: gathering a command | 0 | 1.1 | 2.2 | 4 | | | |
| replicating | 15.4 | **19** | 27 | **50** | | | |
| (each replica's write and sync) | 0.4 | 0.5 | 1.8 | 7 | 4 | 15 | 15 |
| executing | 0.3 | 1.1 | 2.8 | 8 | | | |
| Answering | 0 | 0.0 | 0.3 | 2 | 1 | 4 | 8 |
| A base node settles a block | 130 | 322 | 1,856 | 2,195 | 1,920 | 2,724 | 2,724 |

| Machines | Computing, % | Kernel and sending | Disk wait | Taken by the host | Idle | Disk busy, % | MB/s written | sent | Peak resident, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 gateways | 9 | 25 | 0 | 19 | 47 | 0 | 0 | 2 | |
| The leader | 21 | 22 | 1 | 18 | 37 | 26 | 38 | 80 | 6.0 |
| All 5 replicas | 12 | 13 | 1 | 18 | 55 | 25 | 37 | 16 | 5.8-6.3 |
| 5 base nodes | 10 | 6 | 1 | 19 | 64 | 14 | 27 | 19 | 5.9-6.4 |
| 3 followers | 11 | 4 | 0 | 3 | 82 | 9 | 43 | 0 | 6.5-6.6 |
| 18 load generators | 8 | 26 | 0 | 14 | 52 | 0 | 0 | 3 | |

The last gateway in every step was the one whose host took 65% of its cores. So the typical tap is 2.4 times the limit, by one needless round trip, and the slowest 1% six times, by slow machines at which taps stay.

| Fault, once each, at the 13 sound load generators | Longest wait, ms |
| --- | --- |
| The leaders' site is cut off | **853 to 1,086.** A new leader was elected 0.42 s after the order to cut, which took 0.6 s to carry out |
| It comes back | 387 to **550** |
| A reorg of 40 blocks, which dropped 1,614 transactions | 238 to 423 |
| Two replicas are cut off | not measured: it came after the load had ended |

### What it shows, in the order of what riders would gain

1. **One round trip** would take 15 ms off two taps in three.
2. **A tap stays at a starved machine.** One gateway's p99 was 211 ms against the middle one's 119. Gates should leave it sooner, or send a second copy.
3. **The lead went back and forth in the burst,** four times in six seconds, each time for "its disk or its processor is slower than a peer's". A peer that does not lead always looks quicker, so that rule answers load with an election.
4. **Deposited accounts cost the leader half as much again.** It sent 80 MB a second, against 54, since its log names them by their keys. Executing took 1.1 ms against 0.6, though the packed rows and other hosts may be part of that.
5. **Whole snapshots are slow.** A replica's largest took 16 s, and a base node's 20 to 80 s, at a seventh of the full size. A base node's slowest blocks took longer to settle than blocks are apart.
6. **Opening is slow:** 37,000 accounts a second, with every machine mostly idle. Building a block of deposits took 0.2 to 1 s on the goroutine that applies the log.

Nothing was changed for these yet.
