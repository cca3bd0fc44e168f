# N1230: `records_lost` from a leader that lost nothing

This bug went with the sequencer of version 4.

## How it showed

An internal review found that `promisecheck` excused it ([Q3](Q3-tests-and-checks-were-eased.md)). Without the excuse, `-faults two-disks -rate 200 -duration 70s` breaks row 32 in 4,053 of 7,885 checks, and no other row.

## Cause

Two replicas come back on old or empty disks. The third cannot know that they elected nobody and confirmed nothing without it, so it records a loss.
`GetConfirmation` has only an ID, which does not tell when a request was signed. So every ID that the sequencer does not hold gets `records_lost`.

## Fix

We had a survivor that kept running ignore its peers' word of a loss. But cut the leader off, let the others elect one and commit, and then put their disks back. It sees just what it sees when they are killed: silence, and then two copies.
It went on without the entry and knew of no loss, which opens a second gate. So that was undone, and `TestALeaderThatKeptItsDiskMayStillLackWhatWasCommitted` keeps the history. A lease proves nothing here, since it ends when the two stop.

Two ways remain, and were not built. A new leader could leave a note on the base chain before it confirms, and then no failover fits in a tap. Or every gateway could swear that it heard nothing more, but the sequencer cannot know that it has asked them all.

## Why no rule can do it

Take a leader, and a request R that it never saw. In one history both peers are killed, and come back on copies. In the other they are cut off from it, elect one of themselves, confirm R, and are then put back on those copies, before any batch is posted.
Every disk, and every message that the leader has had, is then the same in both. `not_found` is wrong in the second, and to admit R opens a second gate. So the answer must be `records_lost` in the first too, unless a fourth party has a part in every election.

## A second attempt

The two histories do differ in memory that outlives a process and its disk. We built the note that [D3](D3-one-dead-member-and-one-restart-stop-a-group.md#a-note-that-outlives-a-crash) describes. A replica counted no loss if a running peer had last met the incarnation that wrote its note, and had a log that reached the note's.

With `-faults two-disks -rate 200 -duration 10s`, row 32 then held in all 1,518 checks of seed 1, where the leader keeps running, and had broken in 2,496 of 4,633 without it. It still broke in 2,244 of 4,005 with seed 2, which kills all three. A machine that loses its disk seldom stays up.
And a note that has gone back with its disk hides a real loss, as D3's run shows. It was not kept.

## Test

`TestALeaderThatKeptItsDiskBreaksNoPromise`, in `lab/promisecheck`.

## On version 5

Nothing says `records_lost` any more, so that test passes and has lost its mark.
