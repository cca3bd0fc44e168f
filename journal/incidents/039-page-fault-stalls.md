# 039: Page faults on virtual machines raised the p99 latency

## The problem

On 24 machines at 301,000 payments a second, the p99 wait was 17 ms in one round of runs, and 76, 153 and 300 ms in the next. We put it down to the hosts, and could say no more.
All figures here are from rented virtual machines of eight cores, with 40 million accounts, and each is one run.

## Where the time went

A throwaway build timed each stage of a tap, and wrote the mean and the longest every second, beside the machine's steal, page faults, retransmissions and collections.
This time the hosts were quick, and the same code had a p99 of 14 ms. But its slow seconds had the same rhythm as before: two or three together, every 10 to 18 s.
To bring them out, we had a real-time process take a fifth of each core of the three replicas, a millisecond at a time. That gave a p50 of 12 ms, as in the bad round.

| Means of one second, in ms | A calm second | A slow one |
| --- | --- | --- |
| Checking, in the gateway | 1 | 1 |
| To the leader and back | 2 | 3 |
| Gathering | 2 | 1 |
| Replicating and syncing | 4 | 5 |
| **Committed, and waiting to be executed** | **1** | **15** |
| Executing and answering | 1 | 3 |
| The executing goroutine was busy | 64% | 82% |
| The leader's page faults | 3,000 | 67,000 |

The slow seconds came just *before* each collection, which itself took 10 ms. A replica keeps every payment until it is final, so for the first two minutes its heap grows, and again
whenever a snapshot holds on to old state. Each cycle uses up the memory that the last one freed, and then goes on into pages that nobody has touched. The first write to each
took some 11 µs, since the host has to find a page too. The leader allocated 270 MB a second, and the executing goroutine took the faults for every new batch, and for
the table of requests that are not final. That table's 2 MB of slots are written at random, so one command met nearly all of its 512 faults.

The bad round's records had the leader's size in them all along. In its two runs at `2e3eb4f`, 82 seconds had a p99 over 50 ms. **65 of them were among the 109 in which the leader was growing,** and 17 among the other 491.

## What we tried

Each row is 100 s of the timed build, with no wait for finality, at 400,000 a second, in turn on the same machines. The waits are those of the median deputy. The first row's leader was another of the three machines.

| | p50 ms | **p99 ms** | Executing, in its busiest second | Cores: the leader, and its tunnel |
| --- | --- | --- | --- | --- |
| As it was | 7.9 | **25.1** | 80% | 2.1, 0.6 |
| Memory touched ahead, and two copies fewer | 8.1 | **14.2** | 71% | 2.2, 0.6 |
| The same, and gateways rest 2 ms between groups | 8.0 | **12.7** | 63% | 1.8, 0.4 |
| No rest, and huge pages for the whole machine | 7.2 | **17.2** | 56% | 1.9, 0.6 |
| No rest, and CUBIC in place of BBR | 7.2 | **11.8** | 64% | 2.0, 0.6 |

- **Touch it ahead.** Chosen (`8d8b976`). Another goroutine makes the next batch's buffer and the next table, and writes to each page. The machine takes them if they are ready, and never waits.
  At first it also touched a piece that was not ready, all at once, and that cost 44 ms in the first second. The last row has that mended.
- **Less garbage.** Chosen. The leader made four copies of each tap that it threw away, and now makes two: 350 MB a second became 210. We did not run either change without the other.
- **Fewer groups.** Chosen (`36c9b36`). Fifteen gateways each sent a group every half millisecond, to a leader that gathers for two. It now asks them to rest 125 µs for each gateway that it has.
  The time moves from its queue to theirs, and it has fewer packets to read. With four gateways or fewer nothing changes.
- **Huge pages** make executing a fifth cheaper, but each fault is then milliseconds long. Left to the operator.
- **Touch the whole heap at the start,** as Java can. It needs a size from the operator, and holds it for ever. Not built.

With a fifth of the cores taken, at 301,000 a second, the three changes took the p50 from 12.3 to 10.1 ms and **the p99 from 38.6 to 17.1**, though again with another leader. The worst second's queue went from 15 ms to 1.2.
Left alone, 420,000 a second for 150 s had a p99 of 16 ms.

## Wrong guesses

**The collector, snapshots, root hashing and posting** were our suspects. None lined up with the slow seconds, and a sync took 0.4 ms on average.

**BBR.** A few times a minute one standby's acknowledgements come 100 to 190 ms late, with some retransmissions. That looked like BBR, which narrows its window every ten seconds.
With CUBIC on our connections it still happened, twice in 100 s against three to seven times, so we dropped the change. The tunnels have connections of their own, which we leave alone.
The other standby makes the majority meanwhile, so taps notice only if that one is slow as well.

**The forced collection.** Single slow seconds came back exactly 120 s apart, which is also how often Go collects an idle heap. But with `GODEBUG=gctrace=1` at 30,000/s, no process had such a collection under load.
So we stopped Kestrel, and ran only a loop of echoes and one of syncs on the same 11 machines. Most still stalled for 20 to 55 ms at a moment of their own, again 120 s apart. It is the rented machines.

**Settlement's lag** needed no new design either. The same code took 24 µs a payment on each base node in the bad round, and 15 on these hosts, where it kept up with 420,000 a second on 6.1 to 6.8 cores.
An eighth worker made no difference that we could see, since seven were enough. Most of the time is inside the signature library.

## What is left

The [runs of record](045-slower-hosts.md#the-figures-of-cd9b925) then met the aim three times in four. In the one that missed, a host took over two cores from the leader for 20 s. While its heap was not growing, the median such second had a p99 of 72 ms,
and while it was, 367. So faults still cost something, since commands and verdicts are made in new memory too. And the one goroutine that executes cannot outrun a host that stops it for a quarter of the time.
The lead does not move away from a machine that is merely slow.

## Earlier runs

These are the five-minute runs of the two earlier rounds, each on other machines. Settlement's lag grew by the blocks in brackets, where that was over half a block.

| Machines and rate | First round: commit, p50 and p99 in ms | Second round |
| --- | --- | --- |
| 11, 30,000/s, gates 2 ms away | `8d9daf7` 9.2, 18.1 | `56519b9` 9.2, 45.7; `2e3eb4f` for 30 minutes 9.0, 20.6, with a stall of 4.8 s that we never explained |
| The same, 30 ms away | `1ec8f0f` 36.6, 41.2 | `2e3eb4f` 35.9, 44.5 |
| 11, 135,000/s | `4b40ac3` 5.5, 15.0 | `2e3eb4f` 59, ∞: a gateway [collapsed](037-congested-shared-link.md); `56519b9` likewise, and was stopped |
| 13, 260,000/s | `4b40ac3` 8.0, 20.7 | `56519b9` 21.1, 61, with 0.85 cores taken from the leader |
| 24, 300,000/s | `12ce6c8` 7.8, 49; `8d9daf7` 7.1, 16.9; `b5a073d` 7.6, 17.7 (2.8) | `2e3eb4f` 14.2, 76 (8.6) and 13.8, 153 (1.7); `94207d7` 17.7, 300 (0.7); `5492b0f` fell far behind, and was stopped |
| 24, 350,000/s | `fa6ecd4` 8.1, 27.8 (7.0) | |

After a run of 30 minutes at 30,000/s, on Xeon at `d34824c`, nodes were restarted under the same load. From its own disk a base node was ready in 3.6 s, and a sequencer replica and a follower in 7.6 s each.
From an empty one they took 4.2, 14.7 and 48.9 s, and that follower held 2,331 MiB while it filled in its history.

### Faults at that rate

One try each, in the first round, **and not repeated since.** They followed the five minutes at `b5a073d` above. All 102 million payments of the run became final, at the positions that they were given.

- The sequencer's leader was killed at second 305. The longest wait was 338 ms. Started again, it took 52 s to read its snapshot, and had caught up after 104 s.
- At second 320 the base chain's leader was killed, and by a mistake in our script its successor a second later. Both were started again after 5 s, but there was no block for 60 s.
  Taps went on for 14 s, and then stopped, as they do when the backlog is full. They waited up to 74 s.
