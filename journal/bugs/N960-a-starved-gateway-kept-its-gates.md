# N960: a starved gateway kept its gates

## How it showed

A host took two of a gateway's four cores. Its gates waited hundreds of milliseconds beside an idle standby, and up to 17 s once a site was lost too ([248](../decisions/248-what-a-lost-site-adds.md)).

## Causes

1. Its timeout grew with its slowness, and any first gateway within 300 ms of the nearest was near enough.
2. Each slow verdict renewed the trust that keeps taps from being copied.
3. Two slow verdicts passed for a full link, so gates held their taps for 250 ms more.
4. It passed pings and gave some verdicts, so a gate that had no other line never dialled one. What it shed waited for tokens, at one a second.

## Fix and cost

See [288](../decisions/288-when-a-gate-leaves-a-slow-gateway.md).

## Test

`TestGatesLeaveAStarvedGateway` in `internal/flow`.
