# J4: later orders close a fare that an offline gate holds

## How it showed

[Decision 176](../decisions/176-when-a-ride-ends.md) foresaw it, and the marked test shows it on the sequencer's machine. J18 is the same for a wallet's unused tickets and unpaid bills, when other devices draw orders.

## Cause

An account keeps 8 gaps, and one more for each gap bond of its balance, and forgets the lowest (P10). What is forgotten must count as used, or an order could be charged twice (P12).

## What is left

The fix of [S6](S6-an-outage-voids-a-busy-senders-fares.md) covers a fare that comes within a minute of her own taps, and cannot be stretched to this.
To the sequencer and to her phone, a code that she wasted and one that an offline gate holds are the same until the ticket expires, a day later. To keep both, it would have to stop her for that day at her ninth wasted code.

Only the chain's rule could give her more room, which means more memory for every account on every node, and a new protocol. Any bound can still be outrun.

## A second look

We had the sequencer keep each narrow gap for a ticket's life. Her ninth ride was then told `busy`, which would last for a day, in the marked test and in `TestARiderWithTheNarrowestWindowNeverWaitsForAWastedCode`. That needs no outage at all, so it was undone.

A lower default for the gap bond needs no new protocol. At 0.01, a rider who can pay a fare of 2.75 keeps 283 gaps. But then 10.16 buys 2 × 1,024 gaps of 16 bytes, so 1,000,000.00 buys 3 GB in every copy of the state, on the nodes
that exits depend on. It would also help no chain that exists. We kept the default. No choice of orders by the phone helps, since n codes that may each be held take n bits to tell apart.

## A wider window

We built the chain's rule with 64 free gaps in place of 8. Her first fare then outlived 40 wasted codes, and was still told `spent` after 320, so that only moves the bound.
The protocol's vectors had other outcomes from block 67 on, so no chain that exists would replay without a new protocol. And an account with no money could hold eight times as many gaps. It was undone.

## Tests

`TestLaterRidesDoNotCloseAFareThatAnOfflineGateHolds`, marked.

## On version 5

On version 5, the admit that would close the fare waits (`TestARiderWaitsRatherThanForgetATicketAtAGateWithNoSignal`). Decision 513 has the two kinds of sender who are excepted.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)).
The bound that is left is in [601](../decisions/601-does-a-collect-wait-for-a-gap.md).
