# N1663: another purchase sent an old bill, in TypeScript

**Found by** an internal review of [N1482](N1482-another-purchase-sent-an-old-bill.md), on real processes.

**How it showed.** `wallet.pay` of 1.00 sent an unanswered bill of 20.00 that another device had replaced, and threw `already_sent`.

**Cause.** It settled the earlier request by sending it, with no search.

**Fix.** That sending is given no press, so `Purchases.release` searches ([N1660](N1660-a-page-that-woke-sent-a-replaced-bill.md)). If it holds the request back, `pay` still throws `already_sent`, and signs nothing.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
