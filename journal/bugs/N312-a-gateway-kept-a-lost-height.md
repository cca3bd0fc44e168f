# N312: after the base chain lost blocks, a gateway's height made every fare too early

## How it showed

An internal review of the fix for B11 vouched for a base node that lacked 700 blocks, and followed the runbook. `status` said healthy, but a fare signed from `GetTerms` got `too_early` for some 500 blocks.

## Cause

A gateway gave the greatest height that it had ever heard. That did no harm until a tap's life had a limit.

## Fix

It gives the height that its leader last gave. Another replica's counts only while there is no leader.

## Cost

The height can fall by a block or so at a failover.

## Tests

`TestAGatewayGivesItsLeadersHeight`, in `internal/gateway`.
