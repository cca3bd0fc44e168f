# N1396: a move ended with the exit's money still under the lost key

**Found by** an internal review of the pages, on real processes.

**How it showed.** She spent some of the base money that a move had brought. Somebody else claimed its exit while the page was closed, and the move then ended with 100.00 left behind.

**Cause.** Money was new only if a node still listed the burn that paid it. Any other was taken to have come back from her new phone.

**Fix.** Whatever is there when the exit has been paid is sent on.

**Cost.** At most one more fee for each exit.

**Test.** The one that names it in `web/test/moves.test.ts`.
