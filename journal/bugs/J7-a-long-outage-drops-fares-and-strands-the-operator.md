# J7: a very long outage drops fares, and stranded the operator

## How it showed

The manual admitted both, and an internal review showed them on real processes. A confirmed fare was `dropped` as `expired` after an outage that outlasted it.
And a sequencer that had been away for longer than `--keep`, with every archive lost, never confirmed again.

## Cause

A last call moves the rollup's clock past the fare's expiry, and no batch may begin behind that. The sequencer waited for queue entries of which no copy was left ([N890](N890-an-operator-could-not-return-after-longer-than-keep.md)).

## Fix

A rebase that is told `pruned` starts from a base node's checkpoint. It costs nothing otherwise.

## What is left

The expiry. The rider signed that she may not be charged after it, and wallets and refunds rely on that. Only on a chain with no entry in the whole outage could a batch still run the fare at its old clock, and that was not built.

## Tests

`TestAnOperatorComesBackThoughNoCopyIsLeftOfWhatItMissed`, with real processes. `TestAConfirmationOutlivesAnOutageThatIsLongerThanItsLife` is marked.
