# A gate with a standby never tries a third gateway, or a new connection

This bug is open.

## How it showed

With the first two of four gateways paused, a gate stayed shut for all 90 riders.

## Cause

A gate hangs up on a line only when it has no standby, so it swaps between its two for ever.

## Fix

None has been tried. It should hang up on the line that it leaves, after a few departures with no verdict.

## Tests

These are expected to fail:

- `TestAGateWithAStandbyGivesUpOnDeadConnections`, in `client/gate_standby_test.go`
- `TestAGateWithAStandbyReachesItsThirdGateway`, in `client/gate_standby_test.go`
- `TestAGateWithAStandbyOutlivesTwoPausedGatewaysOfFour`, in `test/standby_test.go`
