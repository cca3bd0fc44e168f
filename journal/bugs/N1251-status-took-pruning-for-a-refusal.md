# N1251: `status` took pruning for a refusal, or for silence

**Found by** an internal review of pruning.

**How it showed.** With the archives away, `status` of a final transfer ended with 1, which means that it failed. For the wallet's own pruned payment it ended with 3, "run it again", for ever. `refund` called such a sale not yet final.

**Cause.** One caller passed on a base node's `pruned`, and another restated every error as silence.

**Fix.** All three end with 4, `outcome_unknown`. It costs nothing.

**Test.** `TestWhatBaseNodesHavePrunedIsNeitherRefusedNorWorthAskingAgain`.
