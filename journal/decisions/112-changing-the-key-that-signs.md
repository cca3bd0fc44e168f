# 112: How does a replicated sequencer change its key, and its level?

**This holds in part.** The change of key holds. Levels are gone ([572](572-which-releases-run-together.md)).

## The problem

An appointment names a new key (C16). But every replica seals batches as it applies the log, and a batch's ID covers its signature. So all must change keys at the same entry, though each gets the key file at its own time.

## Where the key lives

| Option | |
| --- | --- |
| In the log | No replica could lack it. But every backup would hold it, and a stolen replica that is still a member would be sent its replacement. Not built |
| With the leader alone, which replicates signatures | Each batch names its parent's ID, so sealing would wait for a round of Raft. Attempts are encrypted under the key too. Not built |
| **The log names the key, and a replica that lacks it waits** | Chosen. The entry changes nothing, and is applied again once the file has the key. The replica says so, and gives up the lead |

The price is that replaying a log takes the keys that it names, so none may be removed from the file. If one is lost, the replicas start from empty disks. Those need no key until they have learnt whose signs.

## Signing again

The leader asks for the mandate after each block, and follows the tip's, back to the old key if a reorg undoes the appointment. Waiting for finality would leave 64 blocks unposted, and shut the gates.
Signing again is a rebase that puts no entry first. The same operations take the old ones' place, so it needs no hold, and no fence unless a thief's batch has been seen.

An old batch can still be mined after such a reorg. The rebase that adopts it at first kept the order only if 16 blocks were left before it went stale, and began from a checkpoint if it was final.
In 5 of the simulation's first 400 seeds a confirmed position then moved with nothing stale. Now it keeps the order whenever the inbox demands no entry, and adopts its own batches one by one. Taps do wait out that reorg.

After lost disks, an admit may have been posted under any key. Our first version put the attempt under each key into the machine's result. In 17 of 400 seeds the replicas differed, since only some had read the new key. The leader now works those out afterwards.

## The level

One entry with no body raises it, so it can come between any two. The format keeps its number: the released program halts at a kind or field that it does not know, and the directory's number keeps it out before that.
A group that begins afresh on an appointed chain raises itself, once it hears of the mandate or plans a command that needs it.

To check that the released level is exact, the released source ran 100 random histories of 400 entries or more, with nonces above 2^63. Every result and every snapshot was the same here. Four of them are kept as test files.
