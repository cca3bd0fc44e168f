# N451: a base leader that could not be sent large packets could still keep the lead

## How it showed

An internal review of [N450](N450-a-base-leader-that-could-not-be-sent-large-packets-kept-the-lead.md)'s fix added a second, momentary fault on real processes: one follower was paused for 2 s, or its connections were reset.
The lead then never moved. In a run of 110 s, batches stopped for 106, fares for 48 and blocks for 23. The lead also stayed when it had been moved back by hand, and the fault came again. No answer was wrong.

## Cause

That follower cannot dial the leader again, since a TLS handshake is itself too large. So the leader heard only one member say that it was cut off, and N450's rule wants a majority.
The leader saw just what it sees when one member is dead and the other is at fault itself, and then it must stay. The second case was the rule's limit of one transfer until things have been calm.

## Fix

A follower that is cut off sends the other followers 16 KiB twice in an election timeout, as a forward for term 0. That enters no log, and only a member that takes part in Raft answers it.
The follower tells the leader whether it makes a majority with those that answer. The probe is large so that a follower whose own large packets are lost does not qualify.

To a follower that does qualify, the leader gives way if a majority either says that it is cut off or has answered no heartbeat for an election timeout. It does so even if it has given way before,
but in at most three terms with no calm between them. If nobody can be sent large packets, no probe is answered, and the lead goes round once as before. No safety rests on any of this.

On real processes, packets of over 1,400 bytes were lost for 35 s, and a follower was paused or reset. The outcome depends on timing, since an election often comes by itself.
Without the fix, two runs of five stopped batches, for 23 and 35 s. With it the longest stop in ten was 5.1 s: two ended in this transfer, and the others needed none.
With larger links, the lead moved back by hand and the fault repeated, batches stopped for all 35 s without the fix, and for at most 8.9 s in two runs with it. `promisecheck` does not have these second faults.

## Cost

Peers' messages are one byte longer again, within version 4, which had not been released. A base node that is cut off sends each other follower 64 KiB a second.

A fault that passes probes, and strikes whoever leads, moves the lead round three times before it rests. No rule can tell that from one member's fault which keeps coming back.
So a member that gets the lead back a third time, never with 20 s of calm, keeps it while the trouble lasts. Stopping it ends that.

If the other follower is dead, the lead stays, since a successor could commit nothing. One that restarts during the fault may be unable to poll the leader, and then waits as in D3.

A second review found one case that is worse, and it takes three faults. One follower's large packets to the leader are lost, and the other is silent for 3 s, so the lead moves to the first. If the second then dies,
blocks stop until that path is mended: for all 25 s in four runs, where the old leader would have gone on. They always did if the first already led. With five members, it saw the fix cut a stop from 22.7 s to 0.8.

## Tests

In `internal/raft/core`, these fail without the fix: `TestALeaderThatHearsOnlyAMemberThatIsCutOffGivesWay`, `TestALeaderCountsTheMembersThatHaveLostTouchWithIt`,
`TestALeaderGivesWayAgainIfItsFaultSoonComesBack` and `TestTheLeadMovesOnWhenAFaultThatAllHadIsLeftToTheLeader`.
These hold it to its limits: `TestALeaderDoesNotGiveWayToAMemberThatReachesNoMajority`, `TestAProbeThatWasAnsweredDoesNotOutliveTheMember` and `TestTheLeadComesToRestIfTheFaultFollowsIt`.
