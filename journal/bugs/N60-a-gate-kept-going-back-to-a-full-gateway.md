# A gate kept going back to a gateway that was full

This is partly fixed.

## How it showed

An internal review of the fix for D6, with a seeded test of the gate, left a gate's first gateway answering `busy` to every tap, beside a good standby.
The gate kept out between a third and nearly all of its riders, for as long as that lasted.

## Cause

A gate goes back to its first gateway when that answers a ping, and a full one does. It then took 3 s of `busy` to leave again.

## Fix

A gate that has gone back, and has had no verdict since, leaves at the first `busy`.

## Cost, and what is left

The tap that finds the gateway full takes a round trip and a short pause longer. A far gate whose riders cannot wait that long still turns that one away, uncharged,
each time that it goes back. Only a tap can show whether a gateway takes taps.

## Tests

`TestAGateLosesNoRiderToAFirstGatewayThatStaysFull`. `TestAFarGateLosesNoRiderToAFirstGatewayThatStaysFull` is expected to fail.
