# A gate 300 ms from its gateway never recovers from a stall

This bug is open.

## How it showed

Ten minutes after a pause of 5 s it still turned away 403 riders of 600. With no standby and two addresses, it charged 100 riders of 100 and stayed shut for all.

## Cause

Its window grows only for an answer within a fixed 300 ms, and it hangs up after a fixed 250 ms of silence.

## Fix

None has been tried. Both should be judged against the link's own round trip.

## Tests

These are expected to fail:

- `TestADistantGateRecoversFromAPause`, in `client/gate_distance_test.go`
- `TestADistantGateWithNoStandbyHearsItsVerdicts`, in `client/gate_distance_test.go`
- `TestAFarGateRecoversFromOneStall`, in `client/gate_recovery_test.go`
