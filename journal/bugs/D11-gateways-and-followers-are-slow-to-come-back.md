# A restarted gateway gets no gates back, and a paused one stays `busy`

## How it showed

The review of c93af6f found it.

After a rolling restart, four gateways held 20, 20, 0 and 0 gates. A paused gateway told a stream `busy` for as long again. A follower that was stopped waited for a second checkpoint.

## Cause

A gate's line stays with whichever address answered. A pause is charged to the stream's tokens. A follower does not save the checkpoint that it has.

## Fix

A gate with a standby keeps its first line for its first gateway alone, and so goes back to it as it always did with two gateways.
An internal review of that fix found that a gate whose first gateway was down then clung to a paused second one for 4.2 s, as if it knew no other. It now dials the next at once.
A stream makes up for at most a second of being held up. A follower saves its checkpoint as soon as it has it. It still answers nothing from it until a header has vouched for it.

## Cost

While its first gateway is down, a gate has no standby, however many gateways it knows. A second failure then costs it a handshake.

## Tests

`TestARestartedGatewayGetsItsGatesBack` and `TestAGateWhoseFirstGatewayIsDownSoonLeavesTheSecond` in `client`, `TestAStreamIsServedAgainSoonAfterAPause` in `internal/gateway`, and `TestTheWalletWaitsForNoSecondCheckpointAfterAFollowerIsStopped` in `internal/follower`.
