# N263: `sweep` was complete too early, if its base node was of an older release

## How it showed

An internal review of the clients suspected it, and a test bore it out with a proxy that leaves out the fields that [A6](A6-sweep-was-complete-with-money-left.md) added.
A reorg dropped the sweep's transfer, which was mined again 30 blocks later. The sweep said that it was complete, and a second reorg gave the money back to the lost key.

## Cause

A missing `fixed_balance` reads as 0, which the sweep took for an account that was empty for good.

## Fix

An account that has used a nonce exists, so a node that says otherwise is an old one. With such a node the sweep moves everything and watches for 40 blocks as before, and then ends with `outcome_unknown`, and says to name a newer one.
An account that has used no nonce held no more 40 blocks ago than it does now, so there the field is not needed.

## Cost

A sweep that has moved base money is never complete until a base node has been upgraded.

## Tests

`TestSweepIsNotUndoneByAReorgThatAnOldBaseNodeHides` in `test`.
