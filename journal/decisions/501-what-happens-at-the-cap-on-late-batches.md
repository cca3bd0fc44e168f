# 501: What happens at the cap on late batches?

**This still holds.**

From version 5 taps expire by the batch clock, which only the sequencer moves. Without a cap, an operator could serve for ever with that clock held back, and no ticket would ever die.

| | What goes wrong |
| --- | --- |
| No cap | The planted bug `late-batches-have-no-cap` |
| After 256 late blocks, refuse a late batch | This was the first design. An honest sequencer on a thin link, or under a producer that gives batches little room, reaches the cap too. Its sealed batches go stale after all, and it needs the code that seals again |
| **The 256th late block moves the batch clock itself** | Taps behind it may expire, as they would have after sealing again. A covered one is still paid. The sequencer posts the same bytes, always |

The move processes no entry, since a block that takes a batch has no overdue one. So it needs no transaction and makes no receipt: the rollup reads it from the header.

## Who sends the fallback

A late batch may not pass over an overdue entry (P3). The first design had the sequencer send a fallback ahead of it. But in a busy queue another entry becomes overdue at every block, so a fallback that lands one block late is too low, and the batch is refused again.
The block's producer knows the height, so it adds the fallback itself, and only when a batch needs one. Batches otherwise still go first, so nothing is overtaken needlessly.

## The queue's mark

A batch names the queue's mark at its closing clock. The bridge keeps marks only from the settled clock on (P10), and a late batch may close far below that.
Such a batch processes no entry, so its mark says nothing that matters. It is checked only if the batch moves `clock`.
