# N280: a long-lived request that had been paid was `too_early`

## How it showed

An internal review of the limit on a tap's life (B11), before that was released. A payment that was signed to last two days was forced, and took effect. Its payee's collect got `too_early`
and not the confirmation that promise 27 gives, and would have until the payment's last day.

## Cause

The sequencer looked at the expiry before it looked for the payment. The queue has no such limit.

## Fix

A collect with too long to live is confirmed if the sequencer holds the request. If not, the gateway asks a follower, and confirms it if it took effect among the positions that the sequencer has forgotten.
Any other result is still `too_early`. So such a tap is never executed and never refused, which is all that B10 and B11 need.

## Cost

A collect that is too early takes a call to a follower, and up to 3 s if none answers. Admits do not.

## Tests

`TestALongLivedPaymentThatTheQueueRanIsConfirmedToACollect` in `internal/sequencer`, `TestALongLivedCollectIsConfirmedIfItIsFinalAndNeverRefused` in `internal/gateway`,
and `TestALongLivedPaymentIsTooEarlyAtAGateUntilTheQueueHasRunIt` in `test`.
