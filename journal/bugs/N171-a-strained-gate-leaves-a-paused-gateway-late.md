# N171: after a few slow verdicts, a gate takes over a second to leave a paused gateway

This is open. The promise check found it.

## How it showed

With `-faults single` on a busy machine, a gateway was paused. Seven fares waited over 500 ms, one of them 1.1 s after the pause began, and all were answered before it ended. Promise 59 allows 500 ms.
It showed once. The record does not name a tap's gate, so the cause is inferred from the times, and from the test below.

## Cause

Two verdicts that are 100 ms slow begin a strain. The gate then gathers taps for 300 ms, and doubles twice the silence after which it leaves, from 250 ms to a second.
That spares gateways that are overloaded, but a paused one looks the same.

## Fix

One was tried, and undone. Slow verdicts and answered pings stretched the wait only to 400 ms, and a strain began only with a verdict that was 600 ms late. The test below then passed.

But a gate that waits the documented 500 ms never sees such a verdict, so it never gathered its taps. An internal review on a narrow link found [incident 037](../incidents/037-congested-shared-link.md) back:
6,603 of 28,600 riders were charged and kept out, against 1,039 before. And at round trips of 110 to 140 ms one slow verdict made a failover take over 620 ms, where it had taken about 500. That is the worse bug.

With the rule of two slow verdicts put back, the first figure was 831, but the gathering alone then breaks the 500 ms. Left to try: to count a tap that runs out of time as a late verdict.

## Tests

`TestAFewSlowVerdictsDoNotSpoilAFailover`, in `client`, is expected to fail. Its case with no slow verdicts passes.
