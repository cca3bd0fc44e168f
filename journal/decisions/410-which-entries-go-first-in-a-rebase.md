# 410: Which entries go first in a rebase?

**This has been replaced.** A batch never goes stale, so there is no rebase ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

A rebase advanced 68 blocks or more past what was overdue, so that its batches would outlive a reorg ([054](054-confirming-after-an-outage.md)). In a drill that alone dropped 19 confirmed taps ([N1358](../bugs/N1358-a-starved-drill-lost-six-confirmed-taps.md)).
The inbox asks for less. A batch must begin at the last fallback's clock, and only close at what is overdue.

| Option | |
| --- | --- |
| Always the least clock | Not built. Every long outage would end in races with fallbacks, and in a hold |
| Run the requests at several clocks, and compare | Not built. It is exact, but each trial takes as long as the rebase |
| Stop before an expiry too | Built (3198bbf2), and undone: a bill was paid twice ([N1412](../bugs/N1412-a-dead-payment-ran-after-all.md)) |
| **Stop before the first entry that could overturn a verdict** | Chosen. It takes one pass over what was abandoned |

An entry could do so if its sender was a party to an earlier abandoned request, or if it pays someone who was declined. The other entries follow in the same batch.
The leader only chooses its commands, so replicas compute as before. The hold for a batch that is posted late already covers the result.

One batch first tries the inbox's own clock. If a fallback wins that race, the next rebase gives up 2 blocks, then 4, and so on. Several batches cannot begin below what is overdue, and get the old margin for posting, but none for a reorg.

## Cost

A long outage can now end in a hold where it did not, even if the entry would have done no harm. [411](411-who-must-wait-in-a-hold.md) keeps that from most riders. Each lost race is one more rebase.
