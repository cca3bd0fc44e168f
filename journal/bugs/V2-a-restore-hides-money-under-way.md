# V2: a restore hid money under way

**Found by** an internal review of the pages.

**How it showed.** A wallet that was restored during a top-up showed $0.00 and advised a top-up, which was charged too. A queued withdrawal was hidden in the same way, as were one that was not yet final, and money sent later to a first phone that had held none. The exit page left out a queued top-up.

**Cause.** Each screen added up its own figures, from a balance and this browser's outbox.

**Fix.** [Decision 356](../decisions/356-where-is-her-money.md): one function, on facts from the chain, for all the addresses of her words.

**Cost.** Two more calls to a base node at each poll, a third when the queue has grown, and one for about 60 accounts at every tenth.

**Test.** `web/test/whereabouts.test.ts`.
