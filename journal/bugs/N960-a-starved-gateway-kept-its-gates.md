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

`TestGatesLeaveAStarvedGatewayOfAnEarlierRelease` in `internal/flow`.

## It came back with pauses

Once gateways named pauses, one pause told a gate that the overload was everywhere, so a gate whose other site was lost never looked for a third gateway. The test missed that, since its gateways named none.
It now takes pauses from two gateways, as it takes two slow ones. So in a real overload a gate with no standby makes one more handshake.

| The model, with a starved gateway and a lost site: three seeds, with and without a standby | Longest wait, s |
| --- | --- |
| One pause is enough | 2.5 to 9.0 |
| No pause stops a search | 0.8 to 1.0, but an overload would have gates go on dialling |
| One pause, unless a line is silent | 0.8 to 1.0, and 1.3 before the site is lost |
| **Two pauses** | 0.8 to 1.0 |

`TestGatesLeaveAStarvedGatewayThatNamesPauses` has it.
