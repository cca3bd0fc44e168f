# N422: a gate with no standby never goes back to its first gateway

This is open.

## How it showed

An internal review of promise 78 failed the first gateway of some gates, and brought it back. All six with a standby returned to it, and none of the six without, in 70 s.
Protocol 14.2 describes the return only for a gate with a standby, but the promise has no such exception.

The gate's fares are confirmed meanwhile. The harm is that one gateway keeps another's share.

## Cause

`askToReturn` tries the first gateway over a line that is open beside the one in use. Without a standby there is one line for all addresses, and it stays with whichever answers.

## Fix

None was tried. To hang up and dial the first gateway would make riders wait for a handshake, or for a gateway that is still ill. So a fix needs a second connection while the gate is away,
which is what `client.WithStandby` gives. Left to try: to open that line only after the gate has left its first gateway, and close it when it is back. That changes how every wallet fails over too.

## Tests

`TestAGateWithNoStandbyGoesBackToItsFirstGateway`, in `client`, is expected to fail. `TestAGateWithAStandbyGoesBackToItsFirstGateway` passes.
