# R7: takings and refunds failed on a follower that prunes

**Found by** an internal review of the clients and pages.

**How it showed.** `Takings` and `prepareRefund` threw `pruned`, though the follower kept all that they needed.

**Cause.** Both searched further back than the question went.

**Fix.** Takings stop at the pruned part if the follower keeps the whole period. A refund is searched for from its sale's block.

**Test.** `web/test/layers.test.ts`, for the takings.

A quiet `kestrel watch` could not resume either, since it printed a cursor only with an event. It now prints one every 32 blocks and at its end: `TestAQuietFeedKeepsItsCursorFresh`.

The TypeScript client also took pruned receipts for the lowest of a call, and so left kept ones unchecked: `web/test/pruned.test.ts`.
