# 038: Leadership churned in a rebase, and checkpoint sync and resends stalled

The audit left three waits open that had nothing to do with the network: F24, F25 and F22. None of these changes has been through a run on separate machines.

## The lead went round

A leader that was still replaying handed over to the next member whose disk was whole, since it could not know whose machine was ready.
When the leader died in a rebase, both survivors were inside the same long command. The lead changed hands ten times in six seconds, and once
went to the member that had only just restarted. The core's test world gives the same ten.

Every Raft message now says how far its sender has applied, in a field that such messages had left at zero. An heir must have applied an entry of the
present term, and be no further back than the leader. "Further on than the leader" would have been simpler, but two that replay side by side would
keep overtaking each other. Nothing but the choice of an heir reads the number. A member of an older version reports zero, and so is never chosen, though it can still be elected.

This ends the churn, and the doubled patience that it left behind. It does not shorten the wait by much, for nobody can confirm before the rebase is done.

## The rebase

We looked for work done twice, and for signatures checked again. No signature of ours is checked. But of a rebase of six million payments, 23% was cache misses in turning
indexes back into keys, and 16% was hashing IDs. Neither depends on order, so other cores now do both. With four, on a busy machine, `BenchmarkRebase` went from 9.4 s (8.9 s in an earlier try) to 6.9 s.

The rest is inherent in the design: every payment has to be offered again in order, because the entries that were put ahead of it may have spent its money. That is about a microsecond each, on one core.
A replica that is killed meanwhile restores its snapshot (10.7 s in run 9), and then does its log and the same rebase (18.4 s). Only the rebase's part of that is shorter now.

## The stand-in was thrown away

Our first guess was that a follower with an old disk lacked a [stand-in](../decisions/026-checkpoint-sync.md). The logs say that it had one. The power failed 6 and 15 s after that began to
answer, nothing of it was kept, and the restart fetched another checkpoint. Of the 55 and 39 s, 45 and 33 were spent getting from that checkpoint to the header that vouches for it.

- **Fetch an older checkpoint, which a header has vouched for already.** Base nodes would keep one more state, and the follower would have 64 blocks of signatures to check in place of 40 and a wait. Not built.
- **Keep the stand-in.** Chosen. It is saved like any Core, with its verdicts on signatures, and with three more numbers that say where its history begins. The first save comes after
  the header has vouched for it and before it answers. One that is damaged, or itself far behind, is replaced as before.

A trial showed a second hole. A follower that had just caught up was killed, and took 23 s to return: its checkpoint was from the middle of a replay at full speed. Now it also saves when it is first current.

We have no clean time for the restart. In our one comparison other work swamped the machine. The old code answered from a checkpoint 140 s after its start and the new one after 63 s, and they were current after 235 and 188 s.
A follower that is stopped before it has ever answered still starts again from nothing.

The first draft of the power-cut test cut only the stand-in's power, and failed: it had lost an orphaned block that its twin still knew, and said `void_above`. Any follower does that. Now both lose power together.

## A resend waited for the wrong follower

A gateway gave a lookup 3 s, and the client gave each follower 10 s, so a silent one was never passed over within a call. And calls went one at a time, though a follower that is behind refuses a whole call
for one request that is not final. Now the next follower is asked after 100 ms, and so is the next call made. A resend still waits if no follower has it as final, or if it shares a call with such a request while all are behind.
