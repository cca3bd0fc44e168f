# 066: How does a drill show that its attack was real?

**This still holds.**

## The problem

`drill lockout` passes if 10,000 riders get out in time. They would also get out if the attackers had crashed, been throttled or been too slow,
and every defence that we add makes that more likely. A pass has to mean that the attack was real.

## The options

| Evidence | What it misses |
| --- | --- |
| Count what the attackers sent | A flood that is sent and turned away at the door fills nothing |
| Count what the pool took | The pool evicts, and a block may still have room |
| Count the blocks in which each lane was full | Nothing, but the drill has to download every block: up to 90 MB each |

We read every block. The riders' stages are timed from the same record, so the exit tool's word counts for nothing. Forged exits and reads leave
no trace on the chain, so for those the drill counts the nodes' answers: a forgery counts only once it has been refused as `bad_signature`.

## What that caught

Each of these runs would have passed on the riders' waits alone.

- **Turns by address starved the mob.** With two calls of 1,024 transactions from each address, blocks at a fifth of full size held 1,000 to 5,600 of their 6,554 transfers.
  A call goes through many turns, one after another. Eight calls of 512 filled 86% of the blocks ("drill: the mob makes more calls at once, and tries again only after a block").
- **The victims beat the mob to the queue,** and then the mob's burns were final too late to stand in front of their claims: 2,048 did, where the drill asks for 8,192.
  We strengthened the attack and kept the limit. Earlier riders' exits are now held back too, and 18,688 stood in front ("drill: the mob holds back earlier riders' exit claims too").
- **`outage-backlog` let the sequencer win its race.** After the reorg it had always posted again before any fallback came, so nothing overtook its batches.
  It is now paused until a fallback is on the new fork ("drill: outage-backlog lets a fallback win the race after its reorg").

## That the drills can fail

| Fault | Run | Result |
| --- | --- | --- |
| The exit tool sleeps 125 blocks after a reorg | `lockout --scale 0.0002` | queued after 126 blocks, against 120 |
| A limit of 8 MiB | `TestANodeThatPassesItsMemoryLimitFailsTheRun` | the node is killed, and the run fails |
| The sequencer as it was before "sequencer: rebase in bounded steps, and confirm only what will hold" | `outage-backlog --scale 0.3 --count 2000000 --block-time 500ms --replicas 1` | 6,587 of 665,990 confirmed taps dropped. After that commit, 0 of 616,949 |

At a twentieth of full size the old sequencer passed, presumably because it had caught up before the first tap got through. So the small `outage-backlog` in `make test`
shows that the drill works, and is no test of that rule.

## Wrong guesses

- That the exits' lane could be kept full. An account has one exit at a time, so 655,360 accounts fill 16 blocks and then wait some 200. The riders waited 17 blocks at most, against a bound of 116.
  Only all 4 million riders leaving at once would come near that bound, and the drill does not play that.
- That the drill could read blocks as any stranger does. At full size the flood of reads keeps the room for unread answers full, and the node then hangs up on whoever is owed most.
  A reader of a 27 MB block was among those however fast it read, and the drill's record stood still for three minutes. It now shows a base node's certificate.
  An exit's answers are small and were not hurt, but a follower has no such certificate.

## At full size, on 16 cores

With 12 cores for one base node and 4 for the drill, on a shared machine, all 10,000 riders were paid, after waits of at most 5, 144, 64 and 4 blocks. The node peaked at 16.2 GiB.
**The run failed.** A subscriber waited up to 3.1 s for a header, though the blocks' timestamps were at most 2.16 s apart, and the lanes were full in only 43 to 65% of the blocks.
The node's turns were all taken, the drill used all of its cores, and few of the operator's batches landed while claims were flowing.

Batches of 1 MiB landed about three times as much for each block, in a second run that we stopped at block 214. That run also let forced requests and deposits share the exits' addresses,
and then no block was full of exits, so we took that back. The combination that remains has not been run at full size.
