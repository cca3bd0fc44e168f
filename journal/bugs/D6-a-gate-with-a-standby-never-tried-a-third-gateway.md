# A gate with a standby never tried a third gateway, or a new connection

## How it showed

The review of c93af6f paused the first two of four gateways, and a gate stayed shut for all 90 riders. It did the same when something on the way had forgotten both its connections.

## Cause

A gate hung up on a line only when it had no standby, so it swapped between its two for ever.

## Fix

Each line counts the times that the gate has left it since the last verdict from a sequencer. At the third, the gate hangs up, and the line dials its next address.
It does not if the line has no other address and its pings are answered, since a new connection would then change nothing.
The count is for each stream, so a new one that is no better cannot keep the other line from its turn.

A gate with one line went by its patience, which a quiet spell between riders resets. It now also hangs up at the fourth departure with no verdict.

## Cost

The first hang-up comes after nearly 8 s of silence, so as not to bring back [the storm of handshakes](../incidents/036-reconnect-storm.md).
After a long fault each departure takes 8 s of waiting riders, so finding the one good gateway of four can take over a minute.
While the sequencer is down, a gate with more than two gateways opens a connection every few seconds.

## Tests

- `TestAGateWithAStandbyGivesUpOnDeadConnections`, `TestAGateWithAStandbyReachesItsThirdGateway` and `TestAGateWithAStandbyOutlivesTwoPausedGatewaysOfFour`, which showed the bug.
- `TestAGateOpensAgainOnceAnyGatewayIsWell` is seeded, in virtual time. It heals one gateway of up to four, and leaves the others paused, cut off, full or down.
