# N1581: a running office never found the gateways that replaced its own

An internal review of the operator's tools replaced every gateway as the runbook says. A rider who had been charged and kept out had no refund 2,600 blocks after her ticket's expiry. A restart of the office paid it.

## Cause

A `client.Gate` asked `WithDiscovery` for addresses only for its questions. Its stream learnt of gateways only from one that it could still reach.

## Fix

Whenever a stream ends or a dial fails, the client asks for addresses too. That covers the commands as well as the office.
A running office does not learn of a revocation, so the runbook has it restarted with the replicas and followers after a forgery.

## Test

`TestAGateFindsTheGatewaysThatReplaceAllOfItsOwn`.
