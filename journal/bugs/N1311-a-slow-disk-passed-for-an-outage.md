# N1311: a slow disk passed for an outage

## How it showed

An internal review of the gate found it on real processes. With syncs of 450 ms, five used tickets of five opened the gate at risk, while the operator was healthy.

## Cause

The operator's 400 ms ran from the scan, and the sync of the attempt used them up.

## Fix

They run from when the admit is sent.

## Cost

The first rider of an outage waits longer, by one sync.

## Tests

`TestASlowDiskIsNoOutage`.
