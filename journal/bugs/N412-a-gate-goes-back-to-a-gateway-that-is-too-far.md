# N412: a gate with a standby goes back to a gateway that is too far for its riders

This is open.

## How it showed

A test that was written for [N422](N422-a-gate-with-no-standby-never-goes-back.md) was tried on a gate with a standby, in virtual time. Its riders wait 500 ms, its second gateway is 250 ms away, and its first 498.
Once the first was well, the gate kept out 364 riders of 600, and at least 180 of those were charged. On the second it had admitted all. It was not run with real processes, and is older than the fix of N422.

## Cause

`judgeTrial` goes back if the copy is confirmed within 300 ms beyond the round trip in use, whatever time riders have. `opened` takes an idle gate back to its first line with no trial at all.

## Fix

None was tried. Left to try: to hold both to the time that recent riders had, as a gate with no standby does. That changes when every gate with a standby goes back.

## Tests

`TestAGateWithAStandbyDoesNotGoBackToAGatewayThatIsTooFar`, in `client`, is expected to fail.
