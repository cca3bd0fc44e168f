# N1395: a ride took a new order at each block

**Found by** an internal review of the pages, on real processes.

**How it showed.** On a phone that was restored within 64 blocks of an exit, the code of one ride had another order at each look.

**Cause.** An exit hides when an account was opened, so the wallet took the tip for that, and an order below it for closed.

**Fix.** It asks a base node whether the account is open, and else looks for the deposit.

**Cost.** A call or two, in those 64 blocks.

**Test.** The one that names it in `web/test/moves.test.ts`.
