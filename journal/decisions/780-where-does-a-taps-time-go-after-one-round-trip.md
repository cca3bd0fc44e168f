# 780: Where does a tap's time go, after one round trip?

**This is a record of its time.** Its figures are not those of today's code.

## The question for separate machines

[690](690-where-does-a-taps-time-go.md) found a needless round trip, taps that stayed at starved gateways, and a lost site that cost a second. Since then a gateway's own site answers it, gates choose the nearest site and leave a slow gateway, and snapshots are incremental.
With 100,000 gates and 100,000 taps a second, what is the wait now, what is left of it beside the limit, and what does the loss of a site or of two machines cost?

One machine cannot carry that rate with five members in each group, nor hold 200,000 lines. The layout is 690's, but the gates now stand at the three sites, and cross 15 ms to the other two.

## The answer

**The typical tap is within 1.5 times the limit, and the slowest 1% is not within the target.** Whole runs had a p99 of 172 and 374 ms, against 50.
**It is not at full size:** the machines have 24 GB of disk, and 200 million deposits need about 85. All four runs are here, and they took 260 core-hours.

The machines are virtual EPYCs with IFMA. Their traffic goes through tunnels that use their cores, in packets of up to 60,000 bytes. Deposits opened every account, and a tenth of the taps are declined.

| Run | Commit, seed | Accounts | Load generators | What it met | p50 | p99 | Median quiet second: p50, p99 | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | e3cfe67a, 7801 | 6M | 18 | five losses | 45 | 5,200 | | **not ok:** the load generators fell behind |
| 2 | b990ef7e, 7802 | 1M | 18 | busy loops, below | 34 to 46 | 93 to 172 | | stopped before it, with the waits of 7 load generators |
| 3 | 026bc8b7, 7803 | 20M | 36 | five losses, and 10 s of 200,000 a second | 33 | 374 | 27, 57 | ok |
| 4 | bec2b815, 7804 | 20M | 36 | the burst alone | 33 | 172 | 32, 87 | ok |

**The limit is 18 ms,** as in 690: one round trip, and 3 ms to read, verify, sync and execute. Here a hop inside a site also takes about 2 ms, and a tap makes two round trips of that kind, which the limit leaves out.

Run 3, seconds 10 to 90, and then run 4, seconds 10 to 115, in ms. The middle columns rank run 3's machines by their own p99.

| Step | Limit | p50 | p90 | p99 | Middle machine | At 90% | Last | Run 4: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gate to gateway and back: the slowest generator's bare echo | 0 | 5.7 | | 42 | | | | 15.7 | 49 |
| Waiting for a verifier | 0 | 0.1 | 0.9 | 2.2 | 1.4 | 2.9 | 9.1 | 0.1 | 13.5 |
| Verifying its group | 0.3 | 0.1 | 0.3 | 1.2 | 0.6 | 1.9 | 7.5 | 0.1 | 2.2 |
| Waiting to be sent | 0 | 1.2 | 2.2 | 3.1 | 2.8 | 3.6 | 5.7 | 1.2 | 3.8 |
| At the sequencer, and the way there and back | 16 | **21.3** | 27 | **41** | 34 | 40 | 63 | **27.6** | **121** |
| of which: gathering a command | 0 | 1.1 | 2.1 | 2.8 | | | | 1.4 | 5.1 |
| replicating, until the leader begins to execute | 15.4 | 16.0 | 18.5 | 23 | | | | 19.8 | **301** |
| (each replica's write and sync) | 0.4 | 0.4 | 1.2 | 4.0 | 2.0 | 7.8 | 7.8 | 0.4 | 5.7 |
| executing | 0.3 | 0.7 | 1.3 | 2.8 | | | | 1.3 | 21 |
| Answering | 0 | 0.0 | 0.1 | 0.7 | 0.5 | 0.9 | 4.5 | 0.1 | 2.2 |

| Machines, in run 3 | Computing, % | Kernel and sending | Disk wait | Taken by the host | Idle | Disk busy, % | MB/s written | sent | GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 gateways, 4 cores | 10 | 28 | 0 | 8 | 53 | 0 | 0 | 2 | 1 |
| 5 replicas, 8 | 10 | 15 | 1 | 12 | 62 | 18 | 23 | 11 | 4 |
| 5 base nodes, 8 | 5 | 4 | 0 | 5 | 85 | 4 | 20 | 18 | 4 |
| 3 followers, 4 | 13 | 4 | 0 | 2 | 82 | 2 | 17 | 0 | 4 |
| 36 load generators, 4 | 4 | 18 | 0 | 8 | 70 | 0 | 0 | 2 | 9 |

The step at the sequencer was 38 ms in 690, on other hosts. A base node's snapshots took up to 10 s, where they took 20 to 80 with half as many accounts again.

### Why the last ones were last

**They waited for one slow leader.** Runs 3 and 4 had the same machines. In 4 the election chose a replica whose host took 34% of its cores, and its executing fell behind.
Gateways at its site, which only the leader answers, had p99s of 197 to 255 ms at that step. Those at the other sites, which their own replicas answer, had 86 to 107.
It handed over after 80 s. In run 3 the same machine led during the burst, before it could hand over at all: it executed 570 ms late, gateways paused their gates, and the longest wait was 10.4 s.
A sound leader met run 4's burst, with a p99 of 100 to 243 ms for six seconds. Then it too fell behind and handed over, and the longest wait was 4.0 s.

### Losses

Each is of the sequencer's leader, and a site's is of the base chain's too. A freeze stops every process at one instant by the machines' clocks. A cut takes about half a second to reach every machine.

| Longest wait, ms, once each | Run 3: the loss | Taps over 500 | The return | Run 1, all cuts: the loss | The return |
| --- | --- | --- | --- | --- | --- |
| A site of two, frozen | **581** | 38 | 264 | 677 | 6,454 |
| The other site of two, cut off | **570** | 228 | 305 | 597 | 8,808 |
| The site of one, frozen | 438 | 0 | 435 | 722 | 9,578 |
| Two replicas at two sites, frozen | **558** | 335 | see below | 535 | |
| Both replicas of one site, frozen | 471 | 0 | 332 | 3,753 | 1,762 |

Nine seconds into run 3's fourth row, with the slow leader and a bare majority, waits reached **4.0 s.** So two losses of five met the target.

Run 1's returns were a storm: every gate hung up on its silent line after 8 s and dialled again, and the handshakes stopped the load generators. [720](720-how-do-riders-pass-in-an-overload.md) spread those, and run 3 had none.

### A wrong guess

That the time taken by the hosts came from waking idle cores, since a busy loop on a fresh machine lost almost none. Run 2 kept every core busy at the lowest priority for 50 s.
The hosts then took half as much, but a gateway's p50 rose from 27 and 29 ms, before and after, to 39.

### What stands in the way

1. **The leader's one executing goroutine.** It decides the tail on a slow machine, and the burst on a sound one. Its site's other replica could answer that site, as the far ones do.
2. **A gateway takes a late leader for an overload,** and pauses its gates. That seems to turn half a second into several, but was not traced.
3. **The tunnels.** The kernel takes nearly three times what the gateways compute, and a bare echo's p99 is 42 to 49 ms at the slowest load generator. These machines can hardly show 50.
