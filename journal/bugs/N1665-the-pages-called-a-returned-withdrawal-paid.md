# N1665: the pages called a withdrawal that went back paid

**Found by** an internal review of N1485, on real processes.

**How it showed.** On a full chain a withdrawal to a new key went back to its sender. The client ended it as `claimed`, its row said "Paid out", and its bill "Already paid".

**Cause.** Nothing in TypeScript asked whom a claim had paid.

**Fix.** A claimed burn whose payee has no base account is `returned`, shown as "Went back". It pays no bill, so another try of its order is declined as `order_taken`.

**Cost.** One call for each claimed withdrawal to somebody else, each time that it is read. A program that waits for `claimed` must also end at `returned`.

**Test.** `web/test/returned.test.ts`.
