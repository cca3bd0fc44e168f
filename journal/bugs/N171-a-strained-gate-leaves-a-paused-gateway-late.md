# N171: after a few slow verdicts, a gate took over a second to leave a paused gateway

## How it showed

The promise check found it. With `-faults single` on a busy machine, a gateway was paused. Seven fares waited over 500 ms, one of them 1.1 s after the pause began, and all were answered before it ended. Promise 59 allows 500 ms.
It showed once. The record does not name a tap's gate, so the cause is inferred from the times, and from the tests below.

## Cause

Two verdicts that were 100 ms slow began a strain. The gate then gathered taps for 300 ms, and doubled twice the silence after which it leaves, from 250 ms to a second.
Two answered pings, as when the sequencer is slow, doubled it alike. That spares gateways that are overloaded, but a paused one looks the same.

## Fix

Signs that are themselves within 500 ms now buy only as much patience as 500 ms has room for. For 2 s after a slow verdict or an answered ping, the gate pings after 250 ms and leaves after 400, and gathers nothing.
The rule of two slow verdicts is gone. A strain begins only with a verdict that is 600 ms late, and slow ones prolong it as before. Departures double the patience as before.

So a failover can still take over 500 ms right after a late verdict or another departure. Those follow an overload or another fault, where `docs/gates.md` allows seconds.

## Cost

On a congested link, gates begin to share packets later. A gateway that is slow but alive is pinged up to four times a second, and not two and a half, and is left if a ping takes 150 ms, and not 600.
This was not measured. The nearest rival in [incident 037](../incidents/037-congested-shared-link.md#what-was-tried), which was slow to ping and to leave but never gathered, had longest waits of 2.9, 3.9 and 6.3 s where the
old rule had 2.9, 3.3 and 6.3. With neither they were up to 5.1, 9.2 and 10.5.

## Tests

`TestAFewSlowVerdictsDoNotSpoilAFailover` and `TestASlowSequencerDoesNotSpoilAFailover`, in `client`. In `TestOnlyAStrainMakesTapsWaitForEachOther`, two slow verdicts used to demand
gathering, and now forbid it. A new case there demands that slow verdicts prolong a strain.
