# N327: a leader on a slow link keeps the lead

## How it showed

The promise check, and then an internal review of the fix for [N326](N326-a-leader-whose-large-packets-were-lost-kept-the-lead.md), cut one leader's uplink to 100 KB a second for 35 s, on a busy machine.
With that fix in place, fares stopped for over 20 s in 2 of 9 tries where the excess was dropped (27.1 s at worst), and in 1 of 2 where it was queued (28.7 s).
Once the base chain made 33 blocks where 370 were due, and kept its leader. The same limit on a member that did not lead broke nothing.

## Cause

Heartbeats still arrive, so nobody campaigns. N326's rule counts only failed connections, and starts again whenever a peer takes an entry. A trickle need break no connection, and keeps moving the peer on.

## Fix

None yet. Left to try: a leader gives way when it hears a majority without itself, and what has long been on its own disk has not reached them.
Followers would have to say what they have received, so that their slow disks move nothing. Silence is not enough, for the appends that are queued already put off the election.

## Cost

While it is open, the gates or the base chain can stand still for as long as the link is slow. Stopping that leader ends it.

## Tests

`TestALeaderWhoseEntriesOnlyTrickleIsReplaced` in `internal/raft/core`, which is expected to fail.
