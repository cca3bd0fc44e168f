# 020: The first fault campaign found slow failovers, rebases and restarts

## The problem

Entries 005 and 009 ended with weak spots that their authors knew of. We wrote tests on real processes for every case of recovery,
and then ran [a campaign](../../docs/promises.md) on 11 separate machines. No promise broke. All that we found was a
system that stayed right and took too long, or never finished.

## A leader that is alive and useless

Raft replaces a leader that falls silent. Ours answers from its own machine, which applies only what is on its own disk. So with a
hung disk, or a long log still to replay, it kept the lead and kept everybody waiting.

- **Apply what is committed before it is on our disk.** Taps would never wait for the leader's disk. But the library's
  asynchronous mode forbids it, snapshots and restarts rely on the order, and it does nothing for a replay. Not built.
- **Resign after a write that takes too long.** No constant suits both a laptop and a server, and where all disks are slow the lead would go round for ever.
- **Resign when the others are ahead.** Chosen. If an entry was committed a heartbeat ago and is not on our disk, then a majority
  without us is quicker. After an election timeout of that, the leader hands over to the next member that holds everything.

A new leader that is still replaying does the same. After a power cut all of them are, and the lead circles until it finds the first
to finish: 13 handovers in 10 s in run 1. Each member's patience doubles as it goes, so that ends even if none is quick. ([Later](038-slow-rebase-sync-and-resend.md), members learnt who has finished.)

With the sequencer leader's disk capped at 20 operations a second, or frozen, the worst second's p99 was 0.17 to 0.22 s, and once 0.85 s. A kill costs the same.

Later we saw that such a member cost a second election timeout whenever it won: it only began to doubt itself once it led. It now counts the silence before
the election too. In the core's tests, where the timeout is 20 ticks, that failover had taken 39 to 42, and now fits in the 32 that any other gets.

The first test for the replay passed without the handover. The library will not campaign while a change of members is unapplied, and the
founding entry is one, so the slow member never led. The test now hands it the lead.

## A rebase that could not finish in time

Run 3 cut the sequencer off from the base chain until it had 512 MiB unposted and fallbacks had overtaken it. A rebase allowed 16 blocks for
posting, and doubled that only if nothing at all landed. But running 7 million payments again took 26 s, or 13 blocks; and the rebased batches share one
clock, so they go stale together. A reorg took most of what had landed, and the rest went stale. It took three rebases, over two minutes.

| | Rebases | p99 wait, in the second when the backlog filled |
| --- | --- | --- |
| Run 3: a margin of 16 blocks | 3 | 151 s |
| Run 4: 16 blocks, and a second for each 4 MiB | 1 | 87 s |

The cut lasted 18 s of those waits. Posting also stops now as soon as a new tip shows that the rest cannot land. The price of the longer margin is that more of the
queue goes ahead of confirmed payments: 4,746 entries, against 539 in run 3's first rebase. It is paid only when the backlog is large. No payment was dropped in either run, but these riders never ran short of money.

## Restarts

We expected base nodes to miss the 30 s, since they checked every signature since their snapshot again. A node now keeps 21 bytes that name a
run of fixed blocks whose signatures it found good. The note is never synced, because an old one is still true. Base nodes took at most 9.1 s; we did not measure them without it.

The slow one was the sequencer, at 28.8 s, with no signatures to check at all. It executes the unfinal tail in its snapshot and then the log, on one
core, and a profile shows mostly account lookups, hashing and fresh memory. Halving the log between snapshots, to 256 MiB, brought the worst that we saw to 13.1 s. A restore alone once took 12.9 s, so the margin is not as wide as that looks.
It also called itself ready while replaying, which would have misled a rolling restart.

## Two that never finished

- **A replacement at a new address.** Raft found it, and gateways did not: once it led, no tap was confirmed again. Nodes now read
  their cluster file again for appended entries. We did not put API addresses in Raft, since that file is already what says whom to trust.
- **A rotten old block** was mended only when somebody read it. Base nodes now read their archive round and round, four blocks for each new one.

Both tests waited out their five minutes before the change.
