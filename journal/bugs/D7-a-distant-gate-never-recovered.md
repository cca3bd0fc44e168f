# A gate 300 ms from its gateway never recovered from a stall

## How it showed

The review of c93af6f put a gate 320 ms from idle gateways. Ten minutes after a pause of 5 s it still turned away 403 riders of 600.
With no standby, two addresses and no fault at all, it charged 100 riders of 100 and stayed shut for all.

## Cause

The gate judged its gateway by fixed times. Its window grew only for an answer within 300 ms, and it hung up after 250 ms of silence, just before each verdict.
It also sent taps whose answers could not come back in time.

## Fix

Each line knows its round trip (`client/gate_distance.go`), and those times come on top of it. The handshake gives a first guess, and any quicker answer lowers it.
A slow answer is more often a queue, so only a ping raises it: to 1 s at most, when no answer has been quick for 10 s and none has said `busy` for 5 s.

A tap with less time left than a round trip is kept back, and ends as `unavailable`. The gate pings then, to see whether the way has become shorter.
It also pings when a tap expires unanswered, to see whether it has become longer. Without that, the seeded test found gates that went on charging every rider.

## A regression of the fix

An internal review of the fix paused a standby gateway for 0.9 s while gates connected, and 15 s later paused the first. Three gates of three stayed shut for a rider, who was charged.
The handshake had made the standby look 450 ms away, and an idle line has no answers to correct that. So the failover kept the tap back, and only a new tap would have caused a ping.

A first guess of 100 ms or more is now checked at once by a ping, which can only lower it. And the gate pings whenever it keeps a tap back for the round trip, however the tap came to that line.
The first ping also mends a worse form, in which the first gateway had the slow handshake and then hung: it was sent no tap, so no silence showed, and 9 riders of 10 were turned away.
The tests are `TestASlowHandshakeDoesNotSpoilALaterFailover`, `TestASlowHandshakeDoesNotKeepAGateOnAGatewayThatHangs` and `TestAStandbyThatWasOnceFarDoesNotSpoilAFailover`.

## Cost

A far gate takes two round trips longer to leave a silent gateway: 890 ms at 320 ms. A gate that is close behaves as before.
A slow handshake costs one ping. If the way to an idle standby has become much shorter, the first failover to it takes a round trip more.

When the way grows longer than riders will wait, they are charged and kept out until the gate has learnt that: 10 s and a ping, on each of its lines. They are told `outcome_unknown`.
A gateway that is slow to every ping for 10 s, and never says `busy`, looks far away, so its gates keep back fewer taps than they did.

## Tests

- `TestADistantGateRecoversFromAPause`, `TestADistantGateWithNoStandbyHearsItsVerdicts` and `TestAFarGateRecoversFromOneStall`, which showed the bug.
- `TestAGateAtAnyDistanceOpensAgainOnceItsGatewaysAreWell` and `TestAGateChargesNoRiderWhoCannotWaitForARoundTrip` are seeded, in virtual time, with gates 1 to 600 ms away.
  Before the fix they failed for 60 and 200 seeds of 200. `-seeds` runs more.
