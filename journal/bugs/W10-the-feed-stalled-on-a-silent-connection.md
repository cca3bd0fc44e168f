# W10: the TypeScript feed stalled on a silent connection

**Found by** an internal review of the clients and pages.

**How it showed.** The next sale came after 302 s.

**Cause.** `watch` had no limit on silence.

**Fix.** It reconnects after 10 s and three blocks with no message.

**Test.** `web/test/layers.test.ts`.
