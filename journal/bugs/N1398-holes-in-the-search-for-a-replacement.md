# N1398: five holes in the fixes against paying twice in the pages

**Found by** an internal review of N1252, N1365, N1391 and N1392, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A paused payment kept her from paying its payee anything else. That was new with N1391 | Forms took it for one that may be sent at any moment | It is shown once, and she can go on |
| A bill with no answer was sent after her other device had paid the next | Only transfers searched for that | Both use `client/replaced.ts` |
| A waiting transfer or code missed a payment that she had sent without the operator | The search of blocks left out forced requests | It has them |
| The till refunded a sale whose order had been paid by a withdrawal to the buyer | That passed for another purchase | Any kind of request counts |
| On a busy chain, or with no follower, the request was sent again though another device had paid | A search that could not tell counted as "no" | It waits as `replacement_unknown`, until a search can tell or she answers. A waiting payment asks the operator whether it has arrived |

**Cost.** While a page's payment has no answer, each poll reads her history and the new blocks. On a busy chain, after 2,048 blocks, or with batches and no follower, she must press a button to send it again, or to put back a transfer that a reorg dropped.
The four tries of a payment's first sending, which outlast a failover, need no search. The first version also asked her when the operator was gone for good, which failed `orphaned.test.ts`. Two headers show that no batch has come since, so no history is needed then.

**Tried.** Base nodes can search the queue by key, which would settle it for a rider with no base account. On a real cluster that spared nobody, since the deposit that opens a rollup account opens a base account too.
Sparing her the question takes an index of transfers at base nodes. Pausing such a payment for good was rejected: her next scan of a printed code would then be a new order, with the first still in doubt.

**Tests.** Those that name it in `web/test/sending.test.ts` and `refunds.test.ts`, `replaced.test.ts`, and the first case of N1392's.
