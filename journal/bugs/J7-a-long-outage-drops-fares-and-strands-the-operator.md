# J7: a very long outage drops fares, and stranded the operator

## How it showed

The manual admitted both, and an internal review showed them on real processes. A confirmed fare was `dropped` as `expired` after an outage that outlasted it.
And a sequencer that had been away for longer than `--keep`, with every archive lost, never confirmed again.

## Cause

A last call moves the rollup's clock past the fare's expiry, and no batch may begin behind that. The sequencer waited for queue entries of which no copy was left ([N890](N890-an-operator-could-not-return-after-longer-than-keep.md)).

## Fix

A rebase that is told `pruned` starts from a base node's checkpoint. It costs nothing otherwise.

## What is left

An entry from after the expiry must be run by its deadline (P3), which takes the clock past it. Once that is final, wallets and offices know the fare to be dead, and may pay or bill it anew. To charge it then would charge twice, so no fix is possible.

With an idle queue the clock stands still, and the inbox would take the fare. We built that, and it was paid on real processes.
But wallets, the released ones too, go by the height, and one then paid twice ([N1412](N1412-a-dead-payment-ran-after-all.md)). So it was undone.

## Tests

`TestAnOperatorComesBackThoughNoCopyIsLeftOfWhatItMissed`, with real processes.
`TestAConfirmationOutlivesAnOutageThatIsLongerThanItsLife` is marked.

## On version 5

On version 5, a tap expires by the batch clock, and its batch is posted as it was sealed (`TestALateBatchFindsNoTapExpired`).

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)).
