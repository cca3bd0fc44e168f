# N1398: four holes in the fixes against paying twice in the pages

**Found by** an internal review of N1252, N1365, N1391 and N1392, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A paused payment kept her from paying its payee anything else. That was new with N1391 | Forms took it for one that may be sent at any moment | It is shown once, and she can go on |
| A bill with no answer was sent after her other device had paid the next | Only transfers searched for that | Both use `client/replaced.ts` |
| A waiting transfer or code missed a payment that she had sent without the operator | The search of blocks left out forced requests | It has them |
| The till refunded a sale whose order had been paid by a withdrawal to the buyer | That passed for another purchase | Any kind of request counts |

**Cost.** While a page's payment has no answer, each poll reads her history and the new blocks.

**Still open.** On a busy chain it cannot see another device's transfer or queued payment, and sends the request again. Asking her instead would stop every retry there. It needs an index by key at base nodes.
A test in `web/test/replaced.test.ts` is marked.

**Tests.** Those that name it in `web/test/sending.test.ts` and `refunds.test.ts`, and the first case of N1392's.
