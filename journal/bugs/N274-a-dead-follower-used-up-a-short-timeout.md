# N274: with the followers down, `pay --timeout 3s` always failed

## How it showed

An internal review of the fix for [B8](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md) killed the followers. `pay --timeout 3s` ended with `unavailable`, and blamed the operator.
A later one, of the first fix, found that `force pay --timeout 3s` then used all its time, and ended with `outcome_unknown`. And with no base node to be reached, `pay --timeout 3s` ended with `unavailable`.

## Cause

The wallet waited 3 s for a follower's history before anything else, whatever time the command had. `force` waited another 3 s for the next nonce, and as long for the operator's word on earlier confirmations.
Base nodes got a head start of 3 s in naming the chain's parameters, and 3 s for each later question.

## Fix

Each of the waits for a follower, and those of `force` for the operator, takes at most a quarter of the time that is left.

The base chain's head start is at most half of the time that is left. A command that needs a base node asks it more than once, and so could not have finished with one that is slower.
If the base chain has let that pass, each later question that a payment can do without gets a quarter of what is left. One that answered keeps its 3 s, so no check is skipped because it is a little slow.

## Cost

With a short timeout, a slow follower is passed over sooner, and with it the failures that it would have listed. So is a slow operator by `force`, which may then miss a dropped confirmation, or a nonce that another device has just used.
With a `--timeout` under 6 s the wallet takes the operator's word on the chain sooner. A base node that answers the first question and then falls silent can still use up a short timeout.

## Tests

`TestASilentFollowerLeavesMostOfACommandsTime` in `internal/wallet`, and `TestForcingLeavesMostOfItsTimeToTheBaseChain` in `test`.
`TestASilentBaseNodeLeavesAPaymentTimeForTheOperator` has moved from `test` to `internal/wallet`, where its clock is simulated, since a busy machine cannot promise a real payment in 3 s.
`TestAPaymentWaitsLittleForABaseNodeThatHasNotAnswered` in `test` runs real processes, and judges the wait that each call to the base chain announces. No call announces the head start, so only the simulated test has that.
