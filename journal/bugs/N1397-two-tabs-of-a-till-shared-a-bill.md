# N1397: a tab that was duplicated on another page shared its till's bill

**Found by** an internal review of the fix of N1278, in a browser.

**How it showed.** The copy went to the till, was paid, and went on. Back at the till, the first tab showed that old "Paid" to the next customer.

**Cause.** A till asked only whether another tab showed its bill at that moment.

**Fix.** Each load has a random number, and only one tab can take up that load's bill.

**Cost.** One small write at each load.

**Test.** The one that names it in `web/test/counter.test.ts`.
