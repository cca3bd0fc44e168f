# W7: A refund hung, or was used up by retries

Found by an internal review of the clients.

**Cause.** A refund's order was checked against the base layer, where it had been forgotten, and each decline used a try.

**Fix.** A refund skips that check. While the balance is short, a named order's declined try is sent again in the place of a new one. **Left:** two sales of one block can share a refund's order, and a stranger's payment can pass for an office's refund (J21).

**Test.** `TestRetriesOnAnEmptyAccountUseUpNoOrder`.
