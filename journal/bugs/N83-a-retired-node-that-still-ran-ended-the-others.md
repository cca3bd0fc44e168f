# N83: A retired base node that still ran ended every sequencer replica and follower

## How it showed

An internal review of the operator's tools found it on real processes, by following the runbook with no fault. It retired a base node and left it running, as a thief would.
Each replica and follower that then called that node ended, at every start. Gateways stuck at a retired follower in the same way, and an emptied base node at a retired peer.

## Cause

The dialling side refused a revoked certificate with the code `forbidden`. The client took its own refusal for the node's answer, and so did not go on to the next node.

## Fix

A revoked certificate fails as any other that is not trusted, and the client goes on. It gives up only when every node has been distrusted, and now counts nodes and not tries:
calls share their place in the list, so one call could meet the same node several times.

## Cost

None.

## Tests

`TestARetiredBaseNodeThatStillRunsStopsNobody`, in `test`.
