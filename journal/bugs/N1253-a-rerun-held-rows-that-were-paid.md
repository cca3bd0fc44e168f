# N1253: a rerun of a payout held rows that were paid

**Found by** an internal review of the fix of N1245.

**How it showed.** If the other layer had forgotten a paid row's order and no audit could show that, the rerun ended with `wrong_layer`.

**Cause.** A single request is let go if its own layer has it already. The payout's check lacked that rule.

**Fix.** It has it now, and does not ask at all about a row that is posted. It costs one call for each row that would be held.

**Test.** `TestARerunDoesNotHoldARowThatItsOwnLayerHasTaken`.
