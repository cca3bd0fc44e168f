# 252: Where does a replica's restart go, and its memory?

**This holds in part.** The redo now only reads earlier releases' snapshots ([730](730-what-should-a-snapshot-write.md)).

## The problem

A restart took 3.5 s at 30,000 a second, against a goal of 3 ([187](187-what-a-replica-keeps-of-a-payment.md)), and 22 s at 30 million accounts ([232](232-a-national-rush-hour-at-three-sites.md)).
In a profile at that size and 100,000 a second, the restore took 12.3 s, of which one core spent 9.5 executing the 12.8 million payments that were not final. Replaying the log took 4 more, and reading the genesis takes 4 to 6.

## Options

| | |
| --- | --- |
| Put the unsafe state in the snapshot | Rejected in 187: taps would copy every page |
| Execute on many cores, and guess at conflicts | Not built. A restore need not guess |
| **Redo with known outcomes** (0bf7a313) | A snapshot lists the failures of each batch. A payment is judged by its sender's account alone, and its payee needs only the outcome. So eight shards of pages each go through all operations in order, and do their own halves |

Every payment is still judged, and a restore fails if an outcome differs, which was not checked before. Burns, advances and batches with forgeries run on one core.

With it, pages are unpacked and unshared on every core. IDs are hashed in lanes (c8e469f1). The genesis's keys are checked on every core, and its index overlaps its misses (c46aa94c).

## Figures

One directory that `BenchmarkSteadyLoad`'s load had left was opened again and again, by a new process with four workers. That leaves out the genesis. The machine is a 32-core EPYC with IFMA.

| Seconds | Before | After | How |
| --- | --- | --- | --- |
| 4 million accounts, 30,000/s: restart | 2.36, 2.55, 2.41 | 1.33, 1.37, 1.27 | in turn, on 16 cores of its own |
| of which the restore | 2.04, 2.15, 2.05 | 0.98, 1.02, 0.92 | |
| 30 million, 100,000/s: restart | 17.6 | 10.4 | once, on 16 shared cores at a load of 10, from two successive snapshots |
| of which the restore | 12.3 | 6.7 | |
| The same restart on a full machine | 24, 27, 66 | 18, 63, 48 | in turn, at loads of 77 to 484. It shows only that the gain needs free cores |
| Reading a genesis of 30 million | 4.4, 5.6, 6.5 | 3.2, 3.0, 3.0 | in turn, on 16 shared cores at a load of 80 |

The single pair at 30 million is 0bf7a313's change alone, and the genesis is c46aa94c alone. The other rows also have the lanes, and e98e9c4b's pages in columns.
The lanes' own gain was lost in the machine's noise. IDs had been a fifth of the restore's processor time.

**The old code met 3 s here too.** 187's 3.5 s came from a crowded machine, and this directory had only 0.4 s of log. A restart in a rebase was not timed again.

## Left

- **Two snapshots.** A replica that lacks over 256 MiB of log, which is 28 s at 100,000 a second, restores its own snapshot and then the leader's. The second used to begin only once the first's state had been hashed, 8 s on one core.
  It now waits at its end. That was not timed. More log would avoid the second for longer, and costs disk on every member.
- **`all-restart` is missed.** In one run on 16 cores, with only 5 s of log, the nodes were seen ready after 3.0 s, and no later tap waited over 3.3 s. But some quarter of a second was still slow after 20.5 s, which was not traced.
  The load generator was 2.3 s late. In another run, whose figures were lost, the replicas had caught up 0.7 s after their start. So at 200,000 accounts the time is not in a restore.

## Memory for a payment that is not final

It is still 97 bytes at 30,000 a second, against a goal of 60. At 100,000 a second and 30 million accounts it is 79. Heap profiles before and after 3.84 million payments, at 3ea9b2c2:

| | Bytes a payment | It grows with |
| --- | --- | --- |
| The table of IDs | 60 | the payments: 56 each, and the room in its newest generations |
| The volume of passages being filled, and its spare | 17 | nothing: 64 MiB |
| The log's cache and slots | 10 | nothing: 32 MiB of cache, and the log's own bound |
| Riders' first gaps | 8 | the accounts |
| The tags of filed passages | 2 | the payments, up to 22 Mi |

So 58 follow the payments. For all of it to fit in 60, the table would have to take 23. An ID that is cut to 12 bytes under a secret key, with its attempt, position and slot, takes about 28.
A rebase would then have to hash the whole IDs again from the batches. That still misses, and changes what keeps a fare from opening two gates, so it was not built.
