# N411: a replica that started just before a base outage confirms nothing until it is over

## How it showed

The internal review that found [N410](N410-a-new-leader-could-not-see-the-fence-in-a-base-outage.md) saw it by reading, and the tests below show it. On real processes a tap had no confirmation in 45 s. Nothing is lost, and no answer is wrong.

## Cause

After a start, a replica confirms nothing until it has replayed its log and found its processed entries on the chain (N121). If the queue has grown since those, that takes a final header.
Since [N313](N313-an-old-disk-serves-abandoned-blocks.md), a base node with no majority gives none. So if the outage begins after the replica's first tip and before that check, and it then leads, the gates stay shut.
One that starts during an outage hears no tip, and never did confirm.

## Fix

While it replays its log, a replica reads the 64 headers below its tip, and it keeps the headers that it hears. If the check's own read then fails, it follows parent hashes
from its tip down to its clock's block, and compares the queue there. The tip came with a read index, and the check already took its word when the queue had not grown. No lone node is believed, and no base node has changed.

The read still comes first, and a header that differs still halts the replica. Kept headers count for nothing if the read was refused, or a newer tip came meanwhile.
Those of a lost history are not ancestors of a tip of the new one, so they prove nothing once the replica has heard such a tip.

## What is not covered

An outage that begins before those 64 headers are read, one round trip each, finds the replica waiting, like one that starts in the outage.

A replica that hears nothing more cannot tell an outage from a chain that has gone on without it, or will lose final blocks when it is back. It confirms on the last tip that it heard,
as one that has run for longer does, and halts when it hears of the loss. No fix for this bug could avoid that.

## Cost

Up to 64 more reads of a header at a start, and 128 headers in memory. The gates open only when the reads have timed out, some 10 s after the replay.

## Tests

`TestAReplicaThatReplaysItsLogInABaseOutageConfirms`, in `test`, is the case on real processes. In `internal/sequencer`, `TestAReplicaThatStartedJustBeforeABaseOutageConfirms` and
`TestAReplicaWhoseClockMovesInABaseOutageConfirms` fail without the fix. `TestKeptHeadersDoNotVouchForALostQueue` and `TestKeptHeadersCountOnlyInAnOutage` fail if it believes too much.
