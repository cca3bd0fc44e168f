# N281: a far gate missed a *try again*, and stayed at a full gateway

## How it showed

It failed CI. An internal review of B10 also ran the client's tests, and `TestAFarGateSoonLeavesAGatewayThatIsFull` failed: in 156 of 300 runs under the race detector, and 58 of 300 without.

## Cause

A gate leaves a gateway 3 s after its first *try again*, if no verdict has come (N60). That count began only at a tick which found a tap parked. But a tick first takes out of the park
what has expired, or is due and too old to be sent again. So a *try again* that came late in a rider's wait was missed, by chance or, if she gave up before the next tick, every time.

## Fix

Parking a tap is noted, and the next tick begins the count unless a verdict has come.

## Cost

None that was measured. The count, and the ping that it sends, can begin a few ticks sooner.

## Tests

`TestAGateLeavesAFullGatewayThoughNoTickFindsATapParked`, in `client`, failed every time. The test that showed it is unchanged.
