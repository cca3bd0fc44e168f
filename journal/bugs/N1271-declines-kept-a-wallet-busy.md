# N1271: 256 declines kept a wallet from paying for a day

**Found by** an internal review of the clients, as a lead.

**How it showed.** After 256 declined purchases, each new one threw `busy`.

**Cause.** A full outbox gave up only requests that had expired.

**Fix.** It also gives up the oldest whose try a base node shows to have failed for good, which takes 40 blocks. It costs that row in her list.

**Test.** `web/test/sending.test.ts`.
It first wanted the new payment confirmed at once, and failed a full run with `unsent`. So many declines also fill her window, and the sequencer then puts off 7 to 41 of the 256 too.
The test still wants the payment signed at once, and now sends it again until it is confirmed.
