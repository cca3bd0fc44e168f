# J4: later orders close a fare that an offline gate holds

## How it showed

[Decision 176](../decisions/176-when-a-ride-ends.md) foresaw it, and the marked test shows it on the sequencer's machine. J18 is the same for a wallet's unused tickets and unpaid bills, when other devices draw orders.

## Cause

An account keeps 8 gaps, and one more for each gap bond of its balance, and forgets the lowest (P10). What is forgotten must count as used, or an order could be charged twice (P12).

## What is left

The fix of [S6](S6-an-outage-voids-a-busy-senders-fares.md) covers a fare that comes within a minute of her own taps, and cannot be stretched to this.
To the sequencer and to her phone, a code that she wasted and one that an offline gate holds are the same until the ticket expires, a day later. To keep both, it would have to stop her for that day at her ninth wasted code.

Only the chain's rule could give her more room, which means more memory for every account on every node, and a new protocol. Any bound can still be outrun. That was not built.

## Tests

`TestLaterRidesDoNotCloseAFareThatAnOfflineGateHolds`, marked.
