# 054: When is a tap safe to confirm after an outage?

**This has been replaced.** The sequencer posts the same batches again ([510](510-what-does-the-sequencer-do-after-an-outage.md)), and only contested taps wait ([514](514-which-taps-wait-after-an-outage.md)).

## The problem

Back from an outage, the sequencer confirmed taps while it worked through the queue, and a reorg let fallbacks overtake its first batches. 164 taps were dropped.
Processing every eligible entry first is the obvious cure, and it is not enough. The order after a return is

    entries up to clock L ── old confirmations ── the other eligible entries ── new taps

If the first batch is lost and has to be made again with a higher L, more entries go ahead of the old confirmations. An old payment to Bob then fails, and so does Bob's new tap,
which spent that money. A new tap is safe only if everything before it is the same on every fork.

## The options

- **Put every eligible entry ahead of the old confirmations.** The first batch is then as fresh as any. But each rider who left during the outage gets her last fares dropped, and
  it does nothing for an outage that ends just before the old batches go stale, where P7 allows no rebase. Not built.
- **Always wait until the first batch is 40 deep.** That adds 80 s to every outage. Not built as such, but it is what the next option does without the last.
- **Wait only when a reorg could change the order.** There are two such cases. An old batch is posted so late that the inbox would not take it again after a reorg. Or a rebase has abandoned a batch
  so lately that a reorg reaches a block which would take it. Both need an outage within about 50 blocks of D − 112, and an entry queued since that batch began.
- **Give a rebased batch a clock that outlasts a reorg:** 52 blocks more than its margin for posting. With the default D, that puts 52 more of 788 blocks' entries ahead of the old confirmations.

The last two are chosen together. `TestNoTapAfterAnOutageIsDroppedByAReorg` plays 180 combinations of outage, entry and reorg, at the least D:

| | Combinations that drop a new tap |
| --- | --- |
| Before | 29 |
| Every eligible entry first, and the longer margin | 27 |
| Also waiting for a batch that was posted late | 9 |
| Or instead waiting for one that was abandoned | 18 |
| Both | 0 |
| Both, without the longer margin | 0, but taps wait after a long outage too, and `TestAfterALongOutageTapsNeitherWaitNorAreRunAgain` fails |

Our first guess was that the margin alone would do. The table says that it mends almost nothing by itself, in that range of outages.

## The rules of 64 blocks

A header says how long the queue is, and not how old its entries are. So a sequencer that cannot read takes whatever it has not read to be old. On a quiet chain the header shows that there is nothing.

A rebase seals new batches, and would have started the count of unposted blocks again. A sequencer that cannot post rebases again and again, and would have confirmed for 64 blocks after each.
The first new batch now inherits the count of the first abandoned one. So after an outage that left a batch unposted, taps wait one block for it.

Writing that test showed an older fault: a batch that the pool had lost was never sent again, for as long as a new one followed in every block.

## What is left

A sequencer that hears no headers knows nothing, and confirms up to `max-backlog`, as it is meant to when the base chain is down. So does one that wakes from a pause, until the first header arrives.
A tap is not protected if the batches before it turn out late only after it was confirmed. That is a second outage.
