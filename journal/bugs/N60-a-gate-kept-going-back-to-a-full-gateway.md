# A gate kept going back to a gateway that was full

## How it showed

An internal review of the fix for D6, with a seeded test of the gate, left a gate's first gateway answering `busy` to every tap, beside a good standby.
The gate kept out between a third and nearly all of its riders, for as long as that lasted.

## Cause

A gate goes back to its first gateway when that answers a ping, and a full one does. It then took 3 s of `busy` to leave again.

## Fix

At first a gate that had gone back left again at the first `busy`. That still cost a far gate one rider each time, and it is taken out.
The gate now sends its first gateway a copy of a tap that has just been confirmed, and goes back only if that is confirmed too. No rider waits for the copy, and it charges nothing.

With full gateways back in the seeded test, 2 histories of 1,500 showed another fault. The 3 s of *try again* ran only while a tap was parked, which at 600 ms is a seventh of a rider's wait,
so a far gate took minutes to reach its last gateway. They now run whenever a tap is pending, from the first *try again* until a verdict. 2,500 histories pass.

## Cost

A gate on its standby sends one more tap every 3 s.

## Tests

`TestAGateLosesNoRiderToAFirstGatewayThatStaysFull` and `TestAFarGateLosesNoRiderToAFirstGatewayThatStaysFull`. `TestAGateOpensAgainOnceAnyGatewayIsWell` no longer spares the first line a full gateway.
`TestAFarGateSoonLeavesAGatewayThatIsFull` shows the second fault.
