# 232: Does a national rush hour survive the loss of a site?

**This is a record of its time.** Its figures are not those of today's code.

## The question

Over three sites 15 ms apart, at 100,000 taps a second on 30 million accounts: does losing the site with both leaders, a power cut or a reorg of 40 blocks lose a confirmation, or cost a tap 500 ms?
And is the quiet p99 within 50 ms?

One 32-core machine cannot say. At that rate its cores are full before any fault ([205](205-how-near-is-the-national-rush-hour.md)), the lab's router delays every packet on those same cores ([165](165-what-a-fault-costs-a-rider.md)),
and a killed process keeps its page cache, which a power cut does not.

## The answer

- **No confirmation was lost.** Five runs sent 156 million taps, and all 140 million that were confirmed became final at the positions that they were given.
  That was through 17 losses of a site, two of them with its power cut, two power cuts of every server, and three reorgs of 40 blocks. Every run was `ok`.
- **At 100,000 a second, losing the site with both leaders costs some taps 4 s.** The target is missed. It held twice of twice at 25,000, and once of twice at 50,000.
- **A power cut of every server** stops confirmations for 30 to 44 s. **A reorg** cost no tap 200 ms, but once beside a starved gateway.
- **The quiet p99 is 55 to 57 ms,** and misses 50. The sites' distance is 32 ms of it.

## How

22 virtual AMD EPYC machines of 8 cores and 32 GiB, one process on each. Each site had a base node, a replica, two gateways and a follower, with their defaults, and a stated round trip of 20 ms.
Six workers played 18,000 gates with standby lines, and a coordinator audited. A tenth of the fares were declined. [The bench's manual](../../lab/bench/README.md#three-sites) has the steps. It all took 205 core-hours.

15 ms were added between sites, and nothing between the gates and any site. Traffic goes through tunnels that use the machines' own cores, so speeds are not a real network's. The least round trip between sites was 16 to 17 ms.
The hosts are shared. *Taken* is the most cores that a host took from one machine on a tap's path, over 10 s.

| Run | Commit | Seed | IFMA | Load | Taps | Taken | Whole run: p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 67cda4a8 | 2321 | no | 100,000/s for 420 s | 42,014,403 | 5.3, for minutes | 53, 1,285 ms |
| 2 | 7134b38b | 2322 | no | 100,000/s for 270 s | 27,000,146 | 4.7, for minutes | 51, 39,266 |
| 3 | 0e638efa | 2323 | no | 12,500, 25,000 and 50,000/s in turn, 430 s | 15,377,564 | 5.3, from a replica nearly throughout | 50, 447 |
| 4 | c424feb9 | 2324 | yes | 100,000/s for 400 s | 39,990,722 | 3.6, now and then | 40, 169 |
| 5 | fbb5454a | 2325 | yes | 25,000, 50,000 and 100,000/s in turn, 450 s | 31,249,043 | 3.7, now and then | 40, 52,333 |

These are all the runs. The steps of runs 3 and 5 were made by leaving out rows. Three machines that their hosts starved were replaced between runs, and runs 4 and 5 had a new set.
**So code, processors and hosts all changed between runs 3 and 4,** and no difference between them is one change's gain. No run has `lags_level`, since each had a reorg or a power cut.

## Quiet, at 100,000 a second

| Run, seconds | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- |
| 1, 10-160 | 55.8 | 1,839 | 4,171 | 10,594 |
| 2, 10-95 | 47.8 | 145 | 288 | 579 |
| 4, 10-155 | 39.6 | **56.8** | 91.6 | 741 |
| 5, 230-278 | 39.1 | **55.3** | 71.5 | 133 |

Two taps in three reach a gateway at another site than the leader's, and so cross between sites twice. In run 4 a commit took 18 ms on average, a tap 21 to 22 at the leader's own gateways, and 36 to 38 at the others.
The p99 of single seconds was 43 to 47 ms while the hosts took next to nothing, and 51 in the median. Gates that preferred the leader's site would save 16 ms, and would all be lost with it. That was not tried.

No node was short of cores of its own:

| Cores in use | Leader | Other replica | Base node | Follower | Each of six gateways |
| --- | --- | --- | --- | --- | --- |
| Run 1, without IFMA | 2.8 | 1.1 | 1.5-1.8 | 1.4-2.0 | 1.5, and 1.4 for the network |
| Run 4, with it | 1.7 | 0.8 | 0.9 | 0.8 | 0.9, and 1.5 |

In a profile of run 1, checking signatures was 45% of the leader's time, and applying taps 11%. No node's memory passed 9 GiB. A base node's disk grew by 7 GB in 420 s, and a replica's by 4 to 6.

## Losing the site with both leaders

The site was cut off in silence, for 12 to 25 s. Each figure is for the taps of the 12 s from then, and likewise for its return.

| Run | Taps a second | Over 500 ms | Longest, s | Its return: over 500 ms; longest | |
| --- | --- | --- | --- | --- | --- |
| 1 | 100,000 | 71,165 | 4.6 | 2,601; 2.2 | killed, and started again |
| 1 | 100,000 | 120,316 | 5.5 | 109,818; 5.7 | |
| 2 | 100,000 | 231,808 | 6.7 | 85,092; 3.8 | its power cut too |
| 3 | 12,500 | 1,952 | 2.3 | 2,232; 2.2 | the starved replica was elected |
| 3 | 25,000 | 0 | 0.36 | 0; 0.17 | does not count: the sequencer's lead had left that site |
| 3 | 25,000 | 3,176 | 1.6 | 0; 0.36 | the starved replica was in the quorum |
| 3 | 50,000 | 35,706 | 5.4 | 36,840; 5.9 | it was elected, and led for 70 s with commits of 44 to 89 ms |
| 3 | 50,000 | 28,066 | 3.8 | 0; 0.14 | |
| 4 | 100,000 | 26,022 | 4.1 | 0; 0.10 | |
| 4 | 100,000 | 58,426 | 4.6 | 0; 0.17 | |
| 4 | 100,000 | 6,043 | 1.3 | 0; 0.34 | |
| 5 | 25,000 | **0** | **0.39** | 0; 0.09 | |
| 5 | 25,000 | **0** | **0.43** | 0; 0.09 | |
| 5 | 50,000 | **0** | **0.40** | 0; 0.12 | |
| 5 | 50,000 | 1,414 | 0.90 | 0; 0.14 | |
| 5 | 100,000 | 16,765 | 3.9 | 0; 0.15 | |
| 5 | 100,000 | 32,633 | 4.1 | 0; 0.08 | its power cut too |

In runs 4 and 5 there was a new leader within 0.4 s of the order to cut. **What goes with the misses is dropped packets.** The gateways' and workers' interfaces dropped 44,000 to 66,000 at 100,000 a second, and 9,500 in the miss at 50,000.
In the three tries that held they dropped 110 at most. A gateway sends some 70,000 packets a second when all is quiet, and a failover adds copies, pings and the backlog's answers at once.
We infer that those overflow the tunnels' queues, and that TCP's timers make the seconds. A real network may have more room. These runs cannot show that, nor which of the three kinds matters most.

In runs 1 and 2, gates also dialled 13,000 to 21,000 more lines at each loss, and more at a return ([N781](../bugs/N781-gates-dialled-when-packets-were-late.md)). With its fix a loss brought under a thousand, and no return made a tap slow.

## The other faults

| Run | Fault | |
| --- | --- | --- |
| 1 | Reorg of 40 blocks, whose 8 million fares were dropped | Not separable: a starved gateway made 88,167 taps slow in those 36 s, as it did before and after |
| 3 | The same at 50,000/s | Longest 197 ms |
| 4 | The same at 100,000/s | Longest 192 ms. The worst second's p99 was 142 |
| 2 | Every server loses what it had not synced, and is started 4 s later | Confirmations began again some 30 s after the cut, and taps were quick after 47. Longest 48 s |
| 5 | The same | 44 s. Waits passed 60 s, and the load ended before taps were quick |

The backlog then went through at 280,000 to 310,000 confirmations a second. One fare of run 2 and 54 of run 5 were told `spent`, and none of them moved money.
Those of run 5 were from five of the sixteen busy senders, whose windows of nonces we take to have slid past them. These gates wait three minutes, where a real one would have opened at the agency's risk.

## Left open

- **Half of run 5's outage was one pause.** Its leader had caught up 22 s after the cut. It then had `kestrel_sequencer_paused` set for 21 s more, and meanwhile posted 1.2 GB.
  That is about all the batches that were not final, though blocks already held nearly all of them. Why it posts them again was not traced.
- **A load that starts at 100,000 a second from nothing** makes gates dial 13,000 more lines, with N781's fix too. In run 4, 375 taps of its first second waited up to 3 s. In run 2, 34,986 were slow.
- **A gateway whose host starves it keeps its gates.** In run 1 one answered in 180 ms on average and shed taps, and the p99 of all was about 700 ms for much of 100 s.
- A restarted replica is ready again only after about a minute without IFMA, of which 37 s went on restoring two snapshots.
- `kestrel init` takes 5 minutes on one core for 30 million accounts.

## Wrong guesses

- **That cores would be the limit.** The quiet load took no machine half of its own. The limits were the hosts and the packets.
- **That a lower rate on the same machines would show where 500 ms holds.** The hosts took as much at 12,500 a second as at 100,000, and run 3 shows mostly that.
- **That replacing a starved machine would help for long.** Each time another was starved in the next run.
