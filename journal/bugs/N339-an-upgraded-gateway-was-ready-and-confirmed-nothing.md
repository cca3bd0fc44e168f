# N339: an upgraded gateway said that it was ready, and confirmed nothing

## How it showed

An internal review of the operator's tools upgraded from c93af6f in the runbook's order. With new gateways and old replicas no tap was confirmed, while `kestrel status --check` often said `healthy`.

## Cause

B10's fix made a tap 8 bytes longer between the two, and their stream had no version. The replica hung up at each group, and the gateway connected again.

## Fix

The stream's path has a version. Nodes that differ in it get no stream, so the gateway is not ready.

## Cost

Gateways and replicas from before and after this cannot work together.

## Tests

`TestAGatewayWithOlderTapsGetsNoStream`, in `test`.
