# N171: after a few slow verdicts, a gate takes over a second to leave a paused gateway

This is open. The promise check found it.

## How it showed

With `-faults single` on a busy machine, a gateway was paused. Seven fares waited over 500 ms, one of them 1.1 s after the pause began, and all were answered before it ended. Promise 59 allows 500 ms.
It showed once. The record does not name a tap's gate, so the cause is inferred from the times, and from the test below.

## Cause

Two verdicts that are 100 ms slow begin a strain. The gate then gathers taps for 300 ms, and doubles twice the silence after which it leaves, from 250 ms to a second.
That spares gateways that are overloaded, but a paused one looks the same.

## Fix

None has been tried.

## Tests

`TestAFewSlowVerdictsDoNotSpoilAFailover`, in `client`, is expected to fail. Its case with no slow verdicts passes.
