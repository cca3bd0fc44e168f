# N1430: a row that was paid by hand was paid again

**Found by** an internal review of the wallets' fixes, on real processes. Each case paid 12.00 for a row of 6.00.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A forced payment paid a deposit's row. The second rerun deposited it | The row's ID was by then that payment's, so a base node's finding it passed for "the deposit is taken already" | The question names the row's own request |
| A rerun with no follower waited 40 blocks, and she paid meanwhile | After the wait the newest batches were as unseen as before | `fate.Asker.Pending` reads those batches from base nodes, and the wait is gone |
| A restored record skipped an order that had just been paid | An audit sees only what base nodes have run | It waits while `Pending` has one of the row's orders |
| A reorg dropped a row of a complete payout, and she paid it on the other layer | The rows of a complete payout were not read | A record's summary bounds its orders, and that says whether to read them |

**Cost.** With no follower's answer, a wallet reads about 100 blocks. Like a wallet's own order, a deposit is now held while an operator whose address is given is silent.

**Tests.** The four in `test` that name this bug.
