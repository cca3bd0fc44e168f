# R4: a read of a pruned receipt made a sound base node not ready

## How it showed

An internal review of the operator's tools asked for old receipts, and `/healthz` began to fail. `kestrel status` said that nobody could exit, and spoke of vouching and regrouping.

## Cause

`Table.Get` took the hole that pruning had punched for damage, and doubted 4,096 records on each side of it.
Separately, `status` asked no base node for the chain while that node was waiting for anything, though one that lacks old receipts or blocks serves exits.

## Fix

A read below the floor doubts nothing. `Check` already knew of the floor.
`status` also asks a base node that waits for old blocks or receipts, if it knows a leader. The answer needs a read index, so it shows that the group works.
A first version asked every waiting node. A cluster whose certificates had all expired was then no longer `failing`, which the runbook's test of that caught.

## Tests

`TestAReadOfAForgottenRecordDoubtsNoOther` and `TestABaseNodeThatLacksOldReceiptsStillCountsAsAWayOut`.
