# Five bugs planted in the gate and the gateway passed every test

## How it showed

The review of c93af6f found it.

An internal review planted them together, and the suite passed. The worst had a gateway say "no effect" of a tap that might be charged.

## Cause

No test covered these decisions by themselves. The product was right.

## Fix

Each has a test, which fails when that bug alone is planted.

## Cost

None.

## Tests

| The planted bug | What catches it |
| --- | --- |
| A gateway forgets that a tap was sent, at a failover or when its time runs out | `TestATapThatASequencerWasSentIsNeverToldToTryAgain`, for either place alone |
| A gateway ignores its limit on admission | `TestATapBeyondTheAdmissionLimitIsTurnedAway` |
| A gate never leaves a gateway that says only "try again" | `TestAGateLeavesAGatewayThatOnlyEverSaysTryAgain` |
| A strain does not slow a gate's pings | `TestAStrainMakesAGateSlowerToPing` |
| A gate goes back to its first gateway with no calm in between | `TestAGateAsksToReturnOnlyAfterACalm` |
