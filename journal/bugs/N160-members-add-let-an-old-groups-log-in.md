# N160: `members add` let an old group's log into the sequencer

## How it showed

An internal review of the fix for [N105](N105-a-replica-outside-its-group-was-told-to-wait.md) paused one replica, rebuilt the sequencer with that one excused, and woke it. `kestrel status` said to add it, and `add` did.
With the higher term it was elected with the old log, and every gate shut. With an equal term `status` said healthy, while it held another state or copied nothing. No payment was seen to be lost.

## Cause

Only the restart poll compares bootstrap IDs, and a node that has recovered polls no more. `add` checked nothing of the newcomer's log.

## Fix

A replica tells its bootstrap ID in `GetNode`. `add` refuses one that has another than the leader's and is past its poll, and one that does not answer, since that may wake later.
`kestrel status` and the runbook say to restart it, after which a sequencer replica gives up the old log.

An internal review found that it still took one that was in its poll, which a base node with such a log never leaves. That is refused too.

That check is in the command. Raft's own messages carry the ID since [N250](N250-an-excused-leader-took-over-the-rebuilt-group.md).

## Cost

`GetNode` has one more field. A node that does not answer yet can no longer be added, so `TestReplacingADeadMember` now waits for its answer.

## Tests

`TestAnExcusedReplicaThatWakesWithTheOldLogIsAddedOnlyAfterARestart` on real processes, and `TestWhichNewcomersAreAdded`.
