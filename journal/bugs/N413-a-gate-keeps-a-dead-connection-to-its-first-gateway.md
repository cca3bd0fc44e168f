# N413: a gate whose other gateways are full keeps a dead connection to its first

## How it showed

The gate's histories were run with 2,000 seeds for the fix of [N412](N412-a-gate-goes-back-to-a-gateway-that-is-too-far.md), and `TestAGateOpensAgainOnceAnyGatewayIsWell` failed with seed 1534. That failed
21 times in 300 before the fix and 20 after, since a gate's own pauses are not seeded. It was not run with real processes.

The first gateway is well, something on the way has forgotten the connection to it, and the two others are full. The gate keeps out every rider for over two minutes, and charges none. In the run that was traced it opened after about 127 s.

## Cause

After five doublings a gate pings at 64 ticks or later, but leaves at `uselessTicks`, which is 60, if a tap is parked. Taps that a full standby has turned away start that count on the first line too.
`leave` hangs up a line with one address only if a ping is unanswered there, and none was sent. So the gate went to and fro 15 times, until it happened to arrive with no tap parked.

## Fix

From the third time that a gate leaves a line with no verdict in between, it pings that line as it goes, unless it hangs up. If that ping is still unanswered the next time, it hangs up as it always did.

## Cost

One ping for each such departure.

## Tests

`TestAGateWhoseOtherGatewaysAreFullGivesUpADeadConnectionToItsFirst`, in `client`.
