# N892: the scrub called pruned receipts damaged

## How it showed

By block 430,000 of [the years drill](../decisions/260-ageing-a-cluster.md), three sound base nodes had said 36,030 times that some receipts were damaged, and 2,016 times that they had no sound copy of a block.
The manual says to change a disk that keeps saying so.

## Cause

The scrub read each table of receipts from its start, and so through the hole that pruning leaves. Nothing was fetched or answered wrongly. But real damage would have been lost among those lines,
and a pass took as long as if nothing had been pruned. The other line came from an emptied node, for each block that it had yet to fetch.

## Fix

A pass begins at the first receipt that is kept, and a check does not count one that has been given up. A node that is being refilled says nothing of its holes.

## Cost

None.

## Tests

`TestWhatHasBeenGivenUpIsNotDamaged`, in `internal/base/receipts`.
