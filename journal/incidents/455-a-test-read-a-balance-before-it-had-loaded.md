# 455: A test read a balance before it had loaded

**What was seen.** A full CI failed in `web/test/wallet.test.ts`, "a deposit that a reorg takes turns to reverted". The page had been opened again, and a row showed Final, but Spendable was a dash and not $40.00. The file's seven later tests build on that one, and failed after it.

**Cause.** The test was wrong. `LiveAccount` reads the balance and the list side by side, so that neither waits for the other, and shows a dash until the first balance has come. It never goes back to one. The test waited for the list, and then read the balance once. With `GetAccount` held up for 4 s it fails in just that way, and with the change it passes.

**The rule.** `Visitor.amount` waits until the page has any figure, and returns the first that it finds. So a wrong figure still fails at once, and a dash that stays fails at the usual limit. `amountOrDash` is the old read. `seeAmount` uses it, and so do the reads in `crash`, `outage`, `wallet` and `whereabouts` that want a dash, or at which a dash would be the page's fault. Those are unchanged but for the name.

**The same mistake elsewhere.** Every file that drives a browser was read for it, beside the pages' code. None of these was seen to fail.

| Test | What it took for granted | Now | Why it is as strict |
| --- | --- | --- | --- |
| `fares`, a new rider | That her balance had come, because her code had | It waits for any balance | The card is still read once |
| `fares`, a fare that waits | That the office had told of both rides, because it had told of one | It waits until the page has stored news of both | The times are still read once, whatever that news is |
| `messages`, fees | That a base node had said within 3 s whether the top-up was her first | It also waits for "if it was your first" to go | The fees are still read once |
| `messages`, a stuck withdrawal | That the page had polled within a sleep | It waits for "Replaced by your exit" | The sleep and the check of her balance are unchanged. The text must still come |
| `moves`, the exit page | That the base account's card, which has its own poll, was not behind the headline | It reads her base account from the chain, once, and then waits for the card | A headline that comes before the money still fails. The card must still show the same figure |
| `ride`, a debt | That her next code, which has the caption, was signed as soon as the debt showed | It waits for the caption | The text must still come |
| `takings`, yesterday | That the dialog's `close` event, which resets the day, had come before it chose a day | `Visitor.escape` waits for the dialog to go | It only adds a wait. On a bare page the event was never that late, in 60 tries |
| `twice`, a closed tab | That the first charge was made within 15 s | It waits for a charge, and then sleeps as long | A second charge has no less time |

**How it was hunted.** The files ran seven at a time on six cores, while up to three in ten of a page's calls were held up for up to 1.5 s. For most files, each page also had one kind of call held up for 2 s. None failed. Five files then ran with every call held up for 0 to 1.5 s, and two of those failed. Neither was changed for it.

- The refund test of `takings` ran out of its 90 s after the second press. Each press audits over a hundred blocks, eight at a time, and the first took 32 to 35 s at that delay. So it looks slow and not raced. Its earlier failure on an overloaded machine ([Q1](../bugs/Q1-tests-that-fail-now-and-then.md)) may be the same, but that is an inference.
- `released`, for the older release, still showed $19.00 90 s after the first payment that follows the upgrade. **The cause was not found.** The receipt was not recorded. In 14 more runs at that delay, which recorded it, that payment was confirmed each time.

**One that a fix brought on.** After N1661, a full CI failed in `twice`, "though the second form was open first". Its helper closed the tab at the first `Pay` call, and took that for the press's.
The subtest before leaves a payment with no answer, which the page used to send again at once, and now sends once it is posted. In 3 of 6 runs that call came during this press. The helper now waits for the call that names the press's payee. No assertion changed.

**What still rests on time.** The list in [214](214-the-pages-tests-failed-now-and-then.md) stands. Several tests also need a reorg of 40 blocks to reach a recent payment, which gives them 80 s. The other fixed sleeps give a wrong thing time to happen, or come before a wait, so a slow machine does not fail them.
