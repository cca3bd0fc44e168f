# N1271: 256 declines kept a wallet from paying for a day

**Found by** an internal review of the clients, as a lead.

**How it showed.** After 256 declined purchases, each new one threw `busy`.

**Cause.** A full outbox gave up only requests that had expired.

**Fix.** It also gives up the oldest whose try a base node shows to have failed for good, which takes 40 blocks. It costs that row in her list.

**Test.** `web/test/sending.test.ts`.
