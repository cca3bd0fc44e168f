# V9: a waiting bill was lost

**Found by** an internal review of the clients and pages.

**How it showed.** "You have yet to pay $9.00" vanished when she paid another printed code of that vendor.

**Cause.** The wallet kept one bill, and matched printed codes by payee alone.

**Fix.** It keeps a list, and matches them by amount too. A single stored bill is read as a list of one.

**Test.** `web/test/counter.test.ts`.
