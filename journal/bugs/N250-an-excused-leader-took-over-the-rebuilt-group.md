# N250: an excused leader that woke took over the rebuilt sequencer

## How it showed

An internal review of the fix for [N160](N160-members-add-let-an-old-groups-log-in.md) froze the sequencer's leader, emptied the other two, and rebuilt the group with the leader excused. When it woke, both followed it.
If it sent a snapshot they took that for their log, and 28 of 117 payments that the new group had confirmed were lost. If not, no tap was confirmed until it was restarted.

## Cause

A new group begins at term 1, so the old leader's term is the higher, and only the restart poll compared bootstrap IDs.

## Fix

Every message between peers carries the sender's bootstrap ID. Raft is shown none that has another than this member's, so the old leader hears no answer and steps down.

## Cost

Eight bytes in each message, within version 3 of the peers' protocol.

## Tests

`TestAnExcusedLeaderThatWakesHasNoSayInTheNewGroup` in `internal/raft/core`, and `TestAnExcusedLeaderThatWakesLeavesTheNewGroupAlone` on real processes.
