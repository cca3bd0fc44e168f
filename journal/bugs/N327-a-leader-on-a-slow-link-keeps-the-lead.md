# N327: a leader on a slow link keeps the lead

## How it showed

The promise check, and then an internal review of the fix for [N326](N326-a-leader-whose-large-packets-were-lost-kept-the-lead.md), cut one leader's uplink to 100 KB a second for 35 s, on a busy machine.
With that fix in place, fares stopped for over 20 s in 2 of 9 tries where the excess was dropped (27.1 s at worst), and in 1 of 2 where it was queued (28.7 s).
Once the base chain made 33 blocks where 370 were due, and kept its leader. The same limit on a member that did not lead broke nothing.

## Cause

Heartbeats still arrive, so nobody campaigns. N326's rule counts only failed connections, and starts again whenever a peer takes an entry. A trickle need break no connection, and keeps moving the peer on.

## Fix

A leader is [judged by what it commits](../decisions/155-when-a-leader-gives-way.md). The time for which its entries are overdue adds up, less the time for which they are not,
and at 22 election timeouts it tells the peer with the longest log to campaign.

An earlier attempt counted only an unbroken wait: a leader tells a peer to campaign once entries on its own disk have for 22 election timeouts not reached a majority that it hears, and whose disks are not slow.
Silence is not enough, for the appends that are queued already put off the election. On real processes the sequencer's longest stop was then 9.5 s in three faults.
But in one of three the base leader still kept the lead, made 8 blocks in 35 s, and stopped batches for 24.9 s. By reading, each block got through within the limit.

A member that had given way grew more patient for 600 timeouts, in case the lateness followed the lead. So in the core's model a third link fault outlasted 200 timeouts, and by reading a fourth all 600.
Now a member that has led on time for 22 timeouts starts afresh. Under a load that comes and goes, that can cost one transfer after each calm.

## Cost

Such a failover takes about 4 s in the sequencer, and 12 s on the base chain. The fix has met the slow link in simulated time only.

## Tests

`TestALeaderWhoseEntriesOnlyTrickleIsReplaced`, `TestALeaderThatIsSlowInAnyPartIsReplacedOnce` and `TestAFaultAfterACalmIsNotTakenForTheLoadThatCameBefore` in `internal/raft/core`.
