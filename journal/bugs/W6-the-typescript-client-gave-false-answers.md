# W6: the TypeScript client gave three false answers

**Found by** an internal review of the clients and pages.

**How it showed.** After a restored store a new purchase was `repeat`. A paid transfer was `declined`. Overlapping reads counted takings twice.

**Cause.** The client counted on from a stored order that was stale, took `nonce_used` for a decline, and read its tally on both sides of an `await`.

**Fix.** An object counts on only from an order that it chose, which costs a gap for the first payment after each page load. Drawing again after `nonce_used` was rejected: an operator that lied could charge both. Applying the rule to tickets failed the test of rides, and would let gaps close fares that gates hold. So a ticket leaps ahead by a random count instead, at most four times in a run (N1120). A closed transfer is `unknown`. Reads take turns.

**Test.** `web/test/layers.test.ts`.
