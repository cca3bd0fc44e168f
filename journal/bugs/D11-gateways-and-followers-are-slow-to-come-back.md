# A restarted gateway gets no gates back, and a paused one stays `busy`

This bug is open.

## How it showed

The review of c93af6f found it.

After a rolling restart, four gateways held 20, 20, 0 and 0 gates. A paused gateway told a stream `busy` for as long again. A follower that was stopped waited for a second checkpoint.

## Cause

A gate's line stays with whichever address answered. A pause is charged to the stream's tokens. A follower does not save the checkpoint that it has.

## Fix

None has been tried. Each has a small remedy of its own.

## Tests

These are expected to fail:

- `TestARestartedGatewayGetsItsGatesBack`, in `client/gate_recovery_test.go`
- `TestTheWalletWaitsForNoSecondCheckpointAfterAFollowerIsStopped`, in `internal/follower/trailing_test.go`
- `TestAStreamIsServedAgainSoonAfterAPause`, in `internal/gateway/pause_test.go`
