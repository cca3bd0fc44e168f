# N1321: a gate's first dial passed for an outage

## How it showed

An internal review of the gate found it on real processes. A gate that ran once for each scan, 150 ms from a healthy gateway, opened at risk for nine used tickets of ten.

## Cause

Its handshake used up the operator's 400 ms.

## Fix

They begin once the first dials have succeeded or failed, or 2 s after the start.

## Cost

If a gate starts while packets to the operator vanish, a rider who is there at once waits up to 2 s longer.

## Tests

`TestAGatesFirstDialIsNoOutage`.
