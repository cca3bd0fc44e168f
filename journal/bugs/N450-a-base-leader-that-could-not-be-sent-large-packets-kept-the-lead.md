# N450: a base leader that could not be sent large packets kept the lead

## How it showed

The promise check dropped packets of over 1,400 bytes on their way to the base leader. Batches stopped at once, and blocks about 40 later, for as long as that lasted, though two members were sound.
With links of 9,000 bytes and one hop of 8,500, batches stopped for all 28 s of the fault, and fares for 24.3 s.

## Cause

Followers forward transactions and attestations on the connection for entries, and the first batch broke it. Heartbeats and the leader's own entries still passed,
so [N326](N326-a-leader-whose-large-packets-were-lost-kept-the-lead.md)'s rule saw nothing. A follower failed its proposals, and told nobody.

## Fix

A follower says that it is cut off, for 20 election timeouts, if that connection fails while it hears its leader, and a proposal has waited on it for an election timeout.
A leader that hears a majority say so gives way by [A3](A3-a-leader-that-could-not-work-kept-the-lead.md)'s rule, after one more timeout. Load breaks no connection, and a reset comes with no wait, so neither counts.
The sequencer forwards no taps. No safety rests on any of this.

Nobody knows whether a peer would do better until it has led. So a member gives way for this once, and again only after 40 timeouts in which it has seen no such trouble.
If no member can be sent proposals, the lead goes round once and stays.

On real processes, batches then stopped for 12.3 s with the limit of 1,400 bytes, and blocks and fares went on. With the larger links the longest stop was 8.1 s in four faults, and no confirmation moved.
A first attempt waited for two failures at each follower, and then for A3's eight timeouts. That took 13 s, in which batches went stale on a chain of 100 ms blocks.

## Cost

Peers' messages are one byte longer. Their version is now 4, so the members of a group must be upgraded together.
If both followers lose that connection within 10 s for reasons of their own, the lead moves once for nothing.
A member that got the lead back before it had seen 20 s of calm kept it while the trouble lasted, even if by then the fault was only its own. [N451](N451-a-leader-that-could-not-be-sent-proposals-could-still-stay.md) changed that.
The sequencer's lead can still move for nothing while its batches get no answer.

## Tests

`TestALeaderThatCannotBeSentProposalsGivesWay`, `TestALeaderKeepsTheLeadThoughSomeProposalsAreLost` and `TestTheLeadGoesRoundOnceIfNobodyCanBeSentProposals` in `internal/raft/core`.
`promisecheck -faults jumbo-frames` has it on real processes.
