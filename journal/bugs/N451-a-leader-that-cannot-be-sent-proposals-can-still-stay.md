# N451: a base leader that cannot be sent large packets can still keep the lead (open)

## How it showed

An internal review of [N450](N450-a-base-leader-that-could-not-be-sent-large-packets-kept-the-lead.md)'s fix added a second, momentary fault on real processes: one follower was paused for 2 s, or its connections were reset.
The lead then never moved. In a run of 110 s, batches stopped for 106, fares for 48 and blocks for 23. The lead also stayed when it had been moved back by hand, and the fault came again. No answer was wrong.

## Cause

By reading: that follower cannot dial the leader again, since a TLS handshake is itself too large. So the leader hears only one member say that it is cut off, and N450's rule wants a majority.
The second case is the rule's limit of one transfer until things have been calm.

## Fix

None was built. The review's idea is to count a silent member as cut off too. But the leader then sees just what it sees when one member is dead and the other is at fault itself,
and `TestALeaderKeepsTheLeadThoughSomeProposalsAreLost` requires it to stay in that case. Left to try: a follower reports which other members it hears.

## Cost

While it is open, batches, and in the end blocks and exits, stop for as long as the packets are lost. Stopping that leader ends it.

## Tests

`TestALeaderThatHearsOnlyAMemberThatIsCutOffGivesWay`, in `internal/raft/core`, is expected to fail. The second case has no test.
