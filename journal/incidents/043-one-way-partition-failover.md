# 043: A leader that could send but not receive delayed failover

## The problem

A sequencer leader that could send but not hear cost taps 0.56 and 0.58 s in the audit, and a dead one about 0.25 s (F29). Two waits came one after the other.
The Raft library takes one to two election timeouts to notice that nobody answers. Its messages keep the followers content until then, and only afterwards does their own timeout begin.

## The options

Only the last was built.

- **A shorter timeout.** Every stall of a busy machine would be nearer to an election.
- **Step down sooner.** A leader that was about to hear again would lose its term and its waiting proposals.
- **Stop sending sooner, and stay the leader.** Chosen (`3f5be01`). After half a timeout without a word from a majority, heartbeats and appends are held back.
  Raft allows any message to be lost or late, so its safety is untouched. An election still needs a whole timeout of silence after that.

## What silence costs

Followers speak only when spoken to. So after a few lost messages, both sides would wait for each other. A follower whose heartbeat is late now sends a sign of life at every tick.
`TestNoElectionWhileTheLeaderCanStillLead` plays brief troubles that the old code survived, each at 20 phases of the timers. With no such prompts, 60 of its 100 cases failed.

The first draft had prompts and still failed, in 6 cases of 80: the leader heard again, and its next heartbeat came too late. It now keeps the last one that it held back, and sends that when prompted.

## The figures

Three members on loopback, with the sequencer's timers and a proposal every millisecond, on a shared machine. This is the time from the fault to a successor's first commit, in 20 tries each.

| The leader | Before | After |
| --- | --- | --- |
| hears nothing | 337 to 487 ms | 251 to 258 ms |
| is cut off both ways | 169 to 216 ms | 168 to 173 ms |

No gates took part, so a tap will wait somewhat longer. With the members and eight spinning goroutines on one or two cores, four runs of 40 s had no election, before or after.
That slows all members alike, and says little about one slow machine. 6,000 new seeds of the simulation passed.
