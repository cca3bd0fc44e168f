# How is a sale refunded once, from any device?

**This has been replaced.** Each sale has one order for its refund ([218](218-refunding-with-no-follower.md)).

## The problem

A refund was a plain payment, tied to nothing, and paid twice if it was run twice. The office already numbered a refund's order by the first 28 bits of the fare's ID, but it knows what it has signed from its own books. A vendor has a till, a laptop, and no books.

## Options

Only the last was built.

| | What goes wrong |
| --- | --- |
| Ask a follower, and then sign at today's height, as the office does | Two devices within a block of each other both pay |
| Remember it in the wallet's directory | The same, and after a restore |
| One order for each sale, at the sale's height | The chain pays it once. But the vendor's window forgets an order after 36 hours, or sooner if it is full, and the sale could then never be refunded |
| **The lowest such order, from the sale's on, that is open 40 blocks below the tip** | A wait of 40 blocks, if that order has just been forgotten |

## Why it pays once

Orders only close, and no reorg reaches the window that base nodes show. So if two devices choose differently, the lower order was closed for good when the second looked. It was then either paid, in a block that the follower has, or never will be.
The second device asks its followers after it has read the window, and counts only those that have got so far. The first order needs no follower at all. For later ones, followers that all hide a refund can have it paid again.

The height is that of the sale's own order, which its ID covers. Its block's would change in a reorg.

The sale must be final at a base node. Otherwise a follower could say who had paid, and so who gets the money. That is up to two minutes' wait for a sale that was just made.

## What is shared

`internal/amends` has the number, the search and the choice of order. The office keeps today's height, since it refunds in bulk and would have the lowest gap forgotten under it.
The follower's index is by payee and number, without the height, so the search is one call where the office paged through a rider's history.
A statement finds a refund's sale by the same 28 bits, which is why the index of IDs goes by their beginning.

A refund by the office and one by hand can both be paid if the first is not posted when the second is made. That is up to two blocks, and longer after a reorg or while the operator cannot post. There are no partial refunds.
