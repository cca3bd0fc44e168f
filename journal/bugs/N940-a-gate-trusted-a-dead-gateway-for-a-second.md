# N940: a gate trusted a dead gateway for a second

## How it showed

At `8e4ca261`, two runs of `promisecheck` had eight cores each of a machine that was otherwise full.

| 2,000 a second | Before | With the fix, on ten cores each of a less busy machine |
| --- | --- | --- |
| `-faults single -seed 920202` | Promise 59 broke in 1 fault of 18: 1.37 s with a gateway cut off | Held in 19. The longest wait was 203 ms |
| `-faults sites -seed 564205` | Promise 101 broke in 3 of 16: 877 to 993 ms | Held in 17, at 267 ms |

The cause was found by reading, and reproduced in a test. The real gates' messages were not traced, and the machine's load differs too, so the table does not prove that it was the only one.

## Cause

[N860](N860-an-election-made-every-gate-doubt-its-gateway.md)'s fix held copies back in two ways, and either could last twice as long as a rider waits.

- A line that had passed pings while a tap waited kept all its taps for up to a second.
- While two lines had a copy of any tap, no other was copied. One slow tap, such as a collect that needs a follower, kept that race open.

## Fix

Trust and a race each last for 250 ms at most.

Pinging every 250 or 500 ms, and not every second, was tried first. In a long stall either sends more pings than `TestGatesAddLittleToTroubleThatAllGatewaysShare` allows.
So a gate that had a slow tap **and no token** could still take a second to find its gateway dead. Since [288](../decisions/288-when-a-gate-leaves-a-slow-gateway.md) that needs the line to be ill too, or a strain.

## Cost

In the simulated loss of a site, gates send 2,878 copies of 1,995 taps, against 2,861. No run on separate machines has had the fix, and nobody else has read it.

## Test

`TestTrustInAGatewayEndsWithinARidersWait` in `internal/flow`.
