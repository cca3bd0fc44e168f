# 008: Should the sequencer replicate first, or execute first?

**This holds in part.** It still replicates first. The rebase is gone ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

## Replicate first, or execute first?

A leader can execute a request and replicate the result, or replicate the request
and have every replica execute it.

Executing first makes the log half the size, since accounts are indexes by then, and
refuses a bad payment without touching a disk. But the leader's state runs ahead of
what is committed, so a deposed leader has to unwind, and a refusal rests on payments
that may never commit. That is a second unwinding mechanism, on the failover path.

We replicate first. A command is "these requests, at this base height". The log
carries 155 bytes a request, 4.7 MB/s at peak, and a replica has no state that is
not committed. Only the second design was built.

## The observation that made rebasing small

The inbox accepts a sequencer batch after a fallback only if the batch first advances
at least as far. Advancing to 100 and then to 120 is the same as advancing to 120. So
**the state after a sequencer batch depends only on the sequencer batches before
it**, whichever fallbacks landed, on whichever fork.

The sequencer therefore never executes a fallback and never handles a reorg. It keeps
a list of batches, and for each new tip asks one question of the header alone
(`Outlook.Standing`): is the inbox's latest batch one of mine, and would it take my
next? If so it posts what is missing, which after a reorg is the same bytes again. If
not it rebases, and that one path serves a stale batch, a fallback that got ahead, an
abandoned batch mined after all, an outage, and old or empty disks.

Two choices inside the rebase:

- **How much of the queue goes first.** Each entry put ahead of confirmed payments may
  make one of them fail, so only what will be overdue within 16 blocks does. If that
  is not enough time to land, the margin doubles.
- **Empty disks.** Replaying the chain through Raft would take longer the older the
  chain is. If the replicas parted from the posted order before its final batch, the
  leader fetches a base node's checkpoint instead, and adopts only what follows it.

## Remembering confirmations

The same bytes sent again must get the first confirmation; other bytes with the same
nonce must be refused. That needs the ID of every request, and a day of them at peak
is 2.6 billion, which no bounded sequencer can hold.

So the sequencer remembers only what is not yet final, in a few generations of
maps. Nothing looks at them unless a nonce is already used, and what is final is
forgotten by dropping a whole map. (At first each batch had its own. Once batches
became small there were hundreds, too many to search when an outage has made most
arrivals second copies.) For anything older it answers "used, and I have
forgotten everything below position N", and the gateway asks a follower, which keeps
all posted data anyway. With no follower the answer is `outcome_unknown`, never a guess.

## What went wrong

- After a reorg that dropped its batches, the sequencer waited four blocks before
  posting them again. It noted "the inbox moved" and "the fork changed" in one
  variable, and the first overwrote the second. A scripted test that demands the
  batches back in the very next block found it.
- The first random histories passed while reaching almost no abandoned batch that
  was mined after all: that needs a batch to go stale by less than a reorg's depth.
  The test now makes that move on purpose, and fails unless it got there.

## Later: an expired tap can come back to life

We remembered a decline only where more money could change it, and took `expired` for a refusal that never changes. But each leader judges expiry by the base height that it last heard,
and a new one may be a block behind. It could then confirm a copy of a tap whose rider had been turned away. An independent reader found that; no fault run had. `expired` is now remembered too (`795fa1c`).
