# N274: with the followers down, `pay --timeout 3s` always failed

## How it showed

An internal review of the fix for [B8](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md) killed the followers. `pay --timeout 3s` ended with `unavailable`, and blamed the operator.

## Cause

The wallet waited 3 s for a follower's history before anything else, whatever time the command had.

## Fix

It waits at most a quarter of the time that is left.

## Cost

With a short timeout, a slow follower is passed over sooner, and with it the failures that it would have listed.

## Tests

`TestASilentFollowerLeavesMostOfACommandsTime` in `internal/wallet`.
