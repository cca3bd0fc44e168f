# N1434: an expiry that was too far ahead stopped every repeat

**Found by** an internal review that gave each command special values.

**How it showed.** `pay --expiry` with a far height ended with `too_early`. So did every later `pay` of that amount to that payee, with no expiry or a good one.

**Cause.** A request that nobody took was sent again as it was.

**Fix.** If its expiry is not the one that she now asks for, the wallet signs the order's next try.

**Test.** `TestAPaymentWhoseExpiryWasTooFarAheadDoesNotStopItsRepeat`.
