# N1660: a page that woke sent a bill that had been replaced

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** A bill had no answer, and she locked her phone. Another device paid the till's next bill, which became final. The page woke and sent the first: 40.00 for 20.00.

**Cause.** One search, or her press, stood for four tries, however long they took. The search was its callers' duty, and two of them had it ([N1663](N1663-the-library-sent-a-replaced-bill.md)).

**Fix.** `Purchases.release`, where every sending begins, searches last of all unless it is given a fresh `Press`. A press holds for 60 s up to its first try, and for 5 s from then. A search that took over 5 s rules nothing out.
Both go by the wall clock. One limit of 5 s for a press was rejected: its checks can wait longer for a silent operator, and "Send without the operator" would then send nothing.

**Cost.** Each unasked try has its own search, where four shared one. On a link so slow that a search always takes 5 s, she must press a button.

**What is left.** A phone that sleeps inside those limits, or while one call passes from base node to base node.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
