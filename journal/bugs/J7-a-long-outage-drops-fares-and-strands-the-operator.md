# J7: a very long outage drops fares, and stranded the operator

## How it showed

The manual admitted both, and an internal review showed them on real processes. A confirmed fare was `dropped` as `expired` after an outage that outlasted it.
And a sequencer that had been away for longer than `--keep`, with every archive lost, never confirmed again.

## Cause

A last call moves the rollup's clock past the fare's expiry, and no batch may begin behind that. The sequencer waited for queue entries of which no copy was left ([N890](N890-an-operator-could-not-return-after-longer-than-keep.md)).

## Fix

A rebase that is told `pruned` starts from a base node's checkpoint. It costs nothing otherwise.

A rebase also keeps the clock below a confirmed fare's expiry, if nothing in the queue has moved it past that ([410](../decisions/410-which-entries-go-first-in-a-rebase.md)).
So a search of the blocks for a payment now goes on until the clock has passed its expiry.

## What is left

An entry from after the expiry must be run by its deadline (P3), which takes the clock past it. Once that is final, wallets and offices know the fare to be dead, and may pay or bill it anew. To charge it then would charge twice, so no fix is possible.

On a quiet chain, a backlog of over 448 KiB is dropped too. Only the first batch may begin at an old clock, and the machine seals at 512 KiB. The protocol would allow 8 MiB, which was not built.

## Tests

`TestAnOperatorComesBackThoughNoCopyIsLeftOfWhatItMissed` and `TestAFareThatExpiresInAQuietOutageIsPaidAndFound`, with real processes.
`TestAConfirmationOutlivesAnOutageThatIsLongerThanItsLife` is marked.
