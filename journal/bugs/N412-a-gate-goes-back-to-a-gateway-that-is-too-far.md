# N412: a gate with a standby goes back to a gateway that is too far for its riders

## How it showed

A test that was written for [N422](N422-a-gate-with-no-standby-never-goes-back.md) was tried on a gate with a standby, in virtual time. Its riders wait 500 ms, its second gateway is 250 ms away, and its first 498.
Once the first was well, the gate kept out 364 riders of 600, and at least 180 of those were charged. On the second it had admitted all.

It was then run once on real processes, before and after the fix, with a delaying proxy in front of each gateway. The first gateway was killed and started again, and 12 s later came 100 riders who wait 500 ms.

| Round trip to the first, and the second | Before | After |
| --- | --- | --- |
| 498 and 250 ms | 11 kept out, 9 of them charged | none |
| the same, and idle when the first came back | 16 kept out, 11 of them charged | none |
| 530 and 300 ms | 62 kept out, none charged | none |

## Cause

`judgeTrial` went back if the copy was confirmed within 300 ms beyond the round trip in use, whatever time riders have. `opened` took an idle gate back to its first line with no trial at all.

## Fix

A gate keeps the time that each of its last 16 confirmed admits was given, and the same for collections. Every way back now also asks `nearEnough`: the answer must come within 100 ms, or use
no more than half of what each of those taps had beyond the round trip in use. So a first gateway that is no further than the one in use still passes, even where both are far.
An idle gate holds the handshake to that rule, and if that was too long, a ping. The guess from the handshake would not do: a proxy halves it, and a very long one gives none.

Failover is unchanged.

## Cost

A gate stays away from a first gateway that would serve its riders with under half of their spare time left. If they wait 500 ms and the round trip, that is one 250 to 300 ms further away.
An idle gate whose handshake was long goes back a round trip later, or by a trial if a tap has come meanwhile.

A gate still starts on its first gateway, and turns to it in a failover, however far it is, and does not leave a gateway for its distance alone.
Riders must be given the round trip to each of a gate's gateways, as [the guide](../../docs/gates.md) says of one.
If the standby itself is too far, a later return costs riders: with 300 and 600 ms, and a wait of 500, a second review saw 103 of 290 kept out, against 86 before.

## Tests

`TestAGateWithAStandbyDoesNotGoBackToAGatewayThatIsTooFar`, in `client`, is the first case. `gate_allowance_test.go` has an idle gate, patient taps among the riders, one hasty tap,
and first gateways that are near enough or become so.
