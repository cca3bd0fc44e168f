# V9: a waiting bill was lost

**Found by** an internal review of the clients and pages.

**How it showed.** "You have yet to pay $9.00" vanished when she paid another printed code of that vendor.

**Cause.** The wallet kept one bill, and matched printed codes by payee alone.

**Fix.** It keeps a list, and matches them by amount too. A single stored bill is read as a list of one.

**Test.** `web/test/counter.test.ts`.

## Still open: the exit page ignores her words

An internal review chose a wrong file on a base node's exit page, and then typed the right words. The page went on refusing the file. `readForm` in `web/src/recover` prefers the file, and typing does not clear it. No fix has been tried. A marked test in `web/test/whereabouts.test.ts` shows the ignored words.
