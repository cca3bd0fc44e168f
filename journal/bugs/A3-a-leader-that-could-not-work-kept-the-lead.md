# A3 and D5: a leader that could not do its job kept the lead

## How it showed

The review of c93af6f found it.

A sequencer leader lost its route to the base chain, beside two sound replicas. It went on confirming, called itself ready, and 144 of its 144 fares were later dropped.
One that never had the route, or whose certificate had expired, shut every gate. A base leader whose archive hung made no more blocks. Each went on until a person moved the lead.

## Cause

Raft replaces only a leader that falls silent, and our own rule knew only a slow log and a replay. Nothing compared what a leader could do outside the log with what its peers could.

## Fix

There is one rule for both groups, in `internal/raft/core/ability.go`. Every Raft message says how far its sender has got with its work, whether a client reaches it, and whether it has a fault.
A leader gives way to a peer that has no fault, once one of these has held for eight election timeouts on end. That is 1.3 s for the sequencer, and 4 s for the base chain.

| The leader | Sequencer | Base chain |
| --- | --- | --- |
| has an obstacle | it has never heard a header; a post has had no answer for 24 blocks; its certificate is no good by its own clock | its certificate is no good by its own clock |
| stands still, and the peer is ahead | in the log; or by over 8 blocks, in headers or in the queue | in the log; or settlement or the index holds up the next block |
| is reached by no client, and the peer is | by no gateway for a second | |

A member with a fault of the first two kinds says that it is not ready, stands last in an election, and is passed over by a leader with a slow disk.

Passing the lead on after a silence would have been shorter, but it goes round for as long as the base chain is down. Here a fault that all share moves nothing, and the leader confirms on as P7 allows.
Only standing still counts, and never trailing, so load, a snapshot or a rebase moves nothing while the leader gets anywhere. The wait doubles with each transfer in quick succession.

A standby cannot know whether it could post. So a replica remembers an unanswered batch beyond its term, and sends it again until the base chain answers. If no replica can post, the lead goes round once and stops.

## Cost

Peers' messages are 10 bytes longer, and their version is 3. Members of this release and of the last refuse each other, so a group is upgraded all at once. Directories are unchanged by this.
A transfer turns taps away for a round trip or two. An election among members that all have a fault takes four heartbeats longer in a group of three.

## Tests

`TestOneReplicaThatLosesTheBaseChainCostsNoConfirmation`, `TestOneReplicaThatNeverReachesTheBaseChainStopsNoGate`, `TestALeaderThatHearsHeadersAndCannotPostGivesWay`,
`TestALeaderWhoseArchiveHangsGivesUpTheLead` and `TestOneExpiredReplicaDoesNotShutTheGates` are in `test`. `internal/raft/core/ability_test.go` has the rule alone, with the cases in which nothing may move.
