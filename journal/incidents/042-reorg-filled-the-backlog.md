# 042: A reorg after an outage filled the sequencer's backlog

## The problem

In an audit run, a reorg of 40 blocks came soon after a long outage and dropped the batches of the catch-up (F28). They counted as unposted again, the backlog passed
its limit, and gates were told `backlog_full` for 5 s. The base chain was well, and was taking those batches back all the while.

The refusals saved nothing. The limit is there to bound memory, snapshots and the work of a rebase. But a batch is kept until it is final, so the reorg had added no byte to any of them.

## The options

Only the last was built.

- **A higher limit.** It also lets an outage grow longer, and with it the rebase, during which no tap is confirmed.
- **Replicate a mark of how far posting has ever got.** It would outlive a restart, but changes the snapshot's format. The limit is applied before a tap is proposed, so replicas need not agree on it.
- **Let each replica keep that mark for itself, and count only what lies beyond.** Chosen (`36cfa99`). Standbys follow the base chain too, so a new leader has its own.

## What is still bounded

The mark moves only when a batch is seen in a block, so neither reorgs nor a stopped base chain make room. What lies between the chain and the mark was all in the last 40 blocks
of one fork, since deeper ones are fixed. So the most that can be off the chain is the limit plus 40 blocks of batches. It was the same before, with a reorg that came after the backlog had filled.
What is new is that the two may come in either order.

Two cases still refuse as before: a leader that has restarted since the reorg has no mark, and batches that go stale are rebased into new ones that were never posted.

With a limit of 16 KiB and three full backlogs dropped, `TestBatchesThatAReorgDropsDoNotFillTheBacklog` got no tap confirmed before the change, and now gets a whole backlog's worth.
Two more tests hold the bound through further reorgs, a restart and a rebase. This entry has no run at full size.
