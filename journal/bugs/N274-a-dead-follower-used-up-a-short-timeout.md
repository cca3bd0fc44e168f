# N274: with the followers down, `pay --timeout 3s` always failed

This bug is fixed for silent followers, and open for silent base nodes.

## How it showed

An internal review of the fix for [B8](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md) killed the followers. `pay --timeout 3s` ended with `unavailable`, and blamed the operator.
A later one, of the first fix, found that `force pay --timeout 3s` then used all its time, and ended with `outcome_unknown`. And with no base node to be reached, `pay --timeout 3s` ended with `unavailable`.

## Cause

The wallet waited 3 s for a follower's history before anything else, whatever time the command had. `force` waited another 3 s for the next nonce, and as long for the operator's word on earlier confirmations.
Base nodes get a head start of 3 s in naming the chain's parameters, and 3 s for each later question.

## Fix

Each of the waits for a follower, and those of `force` for the operator, takes at most a quarter of the time that is left.

The waits for base nodes are as they were, and no fix has been tried. They could be cut in the same way, but the wallet would then take the operator's word on the chain, and skip its checks, whenever a base node is a little slow.

## Cost

With a short timeout, a slow follower is passed over sooner, and with it the failures that it would have listed. So is a slow operator by `force`, which may then miss a dropped confirmation, or a nonce that another device has just used.

## Tests

`TestASilentFollowerLeavesMostOfACommandsTime` in `internal/wallet`, and `TestForcingLeavesMostOfItsTimeToTheBaseChain` in `test`.
`TestASilentBaseNodeLeavesAPaymentTimeForTheOperator`, in `test`, is expected to fail.
