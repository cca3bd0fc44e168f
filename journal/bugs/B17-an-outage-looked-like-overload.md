# A gate said `busy` when the sequencer was down, and `status` called a sound chain failing

## How it showed

The review of c93af6f found it.

With every replica dead, a gate that had been shown one forgery told the next second's riders `busy`, and not `unavailable`.
And with the base leader's clock a minute behind, `kestrel status` said that the chain had made no block, and ended with 3.

## Cause

A gate took any verdict for a sign that the operator works, but a gateway refuses forgeries and malformed taps by itself.
`status` took the tip's age from two wall clocks, the leader's and its own. By the same sum, a leader that is ahead hid a real stall.

## Fix

A gate counts only the verdicts that come from the sequencer. A base node times the age of its own tip, with no wall clock, and `status` goes by that.

A later promise check, at 2,000 taps a second, still saw up to 0.6% of an outage's taps end as `busy`. A gateway said that to a stream that was behind, or when its queue was full, without asking whether it had a sequencer. It now asks.

## Cost

`GetNodeResponse` has a new field, `tip_age_ms`. Against an older base node, `status` does not notice a stall.

## Tests

`TestAForgeryDoesNotMakeAnOutageLookLikeOverload` on real processes, and `TestAForgeryDoesNotMakeAnOutageLookLikeAnOverload` in `client`.
`TestAStreamThatIsBehindIsNotToldBusyInAnOutage` in `internal/gateway`. `TestAStreamThatVerifyingAloneHoldsUpIsToldToTryAgain` had no sequencer, and now has one.
`TestALeadersSlowClockIsNoOutage` and `TestALeadersFastClockHidesNoOutage` in `internal/deploy/health`.
