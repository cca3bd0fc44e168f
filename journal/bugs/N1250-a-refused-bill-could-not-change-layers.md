# N1250: a bill that one layer had refused could never be paid on the other

**Found by** reading, with the fix of N1245.

**How it showed.** After a `transfer --order` was refused for want of money, `pay --order` said `wrong_layer`, even with `--insist`. So did a transfer after a decline that was final.

**Cause.** Any request of the other layer in the outbox stopped the order, whatever had become of it.

**Fix.** One does not count if only a base node has seen it, and refused it; if a base node shows that its try has failed; or if it has expired beyond doubt. The other layer is still asked. A first version forgot the first case once the same bytes were refused again.

**Test.** `TestABillThatOneLayerHasRefusedForGoodIsPaidOnTheOther`.
