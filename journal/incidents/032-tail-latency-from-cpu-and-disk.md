# 032: Tail latency came from the CPU scheduler and the disk

## The problem

At 30,000/s the machine was two thirds idle, the p50 was 3.5 ms, and the p99 was 11. It was not spikes: nearly every second had that p99. Profiles of our code showed nothing,
because nothing of ours was running. The kernel's own traces did (`perf sched`, and `block_rq_issue` with `block_rq_complete`).

## 1. Woken behind a busy thread

One wake-up in some hundreds waited over a millisecond, queued behind another thread while a dozen cores were idle. The kernel puts that right at its next tick, 4 ms away.
A tap passes some twenty wake-ups, and all the taps behind it wait too.

Since Linux 6.12 a thread may ask for a shorter time slice, and then goes first when it wakes. Gateways, sequencers and the player ask for 100 µs. On a busy machine, 12 s each, twice in turn:

| | p50 ms | p99 ms |
| --- | --- | --- |
| as it was | 4.6, 5.0 | 15.2, 16.5 |
| the player on 6 cores, not 32 | 4.9, 5.0 | 16.5, and one run that we cut short |
| short turns | 3.1, 3.1 | 49, 44: a typical second had 9, and one or two had 70 to 140 |
| **both** | 2.3, 2.6 | 7.7, 9.4 |
| both, and base nodes and followers at idle priority | 2.4, 2.7 | 8.0, 13.6 |

On a quiet machine short turns took the p99 from 6.0 ms to 3.9, in one run each.

## 2. A disk that serves one request at a time

Big files were synced every 1 or 2 MB, and freed 16 MB at a time. On this virtual disk a 2 MB write took 3 ms and freeing took 5, and the log's small writes waited behind
them. All three base nodes also archive a block at the same instant. The steps are now 256 KB and 2 MB. Over a minute with settlement running, one run each:

| | Syncs over 2 ms | Taps over 4 ms inside the gateway |
| --- | --- | --- |
| large steps | 0.25% | 1.15% |
| small steps | 0.06% | 0.39% |

With small steps a run of 160 s over 4 million accounts had a p50 of 2.3 ms and a p99 of 3.6. The price is up to eight times as many syncs for a big file, which a slow disk will feel.

## 3. The player's own pauses

The `reorg` drill then missed its 50 ms twice, with 61 and 156 ms, and 74. It looked like the faster posting of batches. But the gateway's own figures showed next to no tap over 16 ms,
and the player had been 171 ms late in sending. Kept to a quarter of the cores, its garbage collections lasted longer. It now has fewer, and the same drill gave 6.5 and 6.8 ms.
That mends the measurement, and not the system.

## 4. At 120,000 a second

The machine is then 85% busy, and settlement comes in bursts from five processes. We changed their priority in the middle of one run, for 10 to 16 s each:

| Base nodes and followers | Taps over 32 ms inside the gateway |
| --- | --- |
| as any process | 37% |
| `nice 10` | 18% |
| `nice 19` | 5% |
| only on idle cores | 0.03% |

The last looked like a cure, and is `--spare-cores`. It is not the default, because a base node that gets no time makes no blocks, and exits depend on those. Giving only the
settling threads that priority was not built: a garbage collection would wait for them, and stop the whole node.

Over five minutes it was no cure: the p99 was 74 ms, and at 100,000/s it was 17. What would close the gap is less work, and half of the work is six checks of each signature.
We kept all six. Followers could skip theirs and wait for the base chain's roots, but [025](../decisions/025-follower-throughput.md) says why they must not.

## Not done

A killed leader's peers could call an election as soon as its sockets close. We expect little of it, for Linux frees a process's memory first, and gates, which do leave at once, still wait 150 ms when a gateway is killed.
