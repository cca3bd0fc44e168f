# 455: A test read a balance before it had loaded

**What was seen.** A full CI failed in `web/test/wallet.test.ts`, "a deposit that a reorg takes turns to reverted". The page had been opened again, and a row showed Final, but Spendable was a dash and not $40.00. The file's seven later tests build on that one, and failed after it.

**Cause.** The test was wrong. `LiveAccount` reads the balance and the list side by side, so that neither waits for the other, and shows a dash until the first balance has come. It never goes back to one. The test waited for the list, and then read the balance once. With `GetAccount` held up for 4 s it fails in just that way, and with the change it passes.

**The rule.** `Visitor.amount` waits until the page has any figure, and returns the first that it finds. So a wrong figure still fails at once, and a dash that stays fails at the usual limit. `amountOrDash` is the old read. `seeAmount` uses it, and so do the reads in `crash`, `outage`, `wallet` and `whereabouts` that want a dash, or at which a dash would be the page's fault. Those are unchanged but for the name.
