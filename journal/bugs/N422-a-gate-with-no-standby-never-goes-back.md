# N422: a gate with no standby never goes back to its first gateway

## How it showed

An internal review of promise 78 failed the first gateway of some gates, and brought it back. All six with a standby returned to it, and none of the six without, in 70 s.
Protocol 14.2 described the return only for a gate with a standby, but the promise has no such exception.

The gate's fares are confirmed meanwhile. The harm is that one gateway keeps another's share.

## Cause

`askToReturn` tries the first gateway over a line that is open beside the one in use. Without a standby there was one line for all addresses, and it stayed with whichever answered.

## Fix

While such a gate is away, a confirmed tap makes it dial its first gateway every 10 to 20 s, on a line of its own, and send a copy of that tap. That line is no standby:
no rider's tap goes on it and no failover turns to it. It is closed after the answer, or after 3 s, unless the copy is confirmed promptly and in time for the gate's recent riders.

Then it takes the place of the gate's one line, and the gate is as if it had never left. Taps that are on their way are sent again, and the old stream stays open for 10 s,
since a tap that is charged there may have no time for another round trip.

## Cost

A gate that is away and has riders makes a handshake every 10 to 20 s, and has a second connection for a moment. A wallet that is done within 10 s makes none.
A gate that has gone back has another failover if that gateway fails again, where it used to be elsewhere.
It stays away if its first gateway takes over two thirds of the time that its riders have, even if the one in use is no quicker.

## Tests

`TestAGateWithNoStandbyGoesBackToARestartedGateway`, in `test`, is the case on real processes, and `TestAGateWithNoStandbyGoesBackToItsFirstGateway`, in `client`, in virtual time.
`gate_audition_test.go` has taps that are on their way, a first gateway that is ill or too far, and a failover during a try.
