# W9: A repeat was unknown, or had a false fee

Found by an internal review of the clients.

**Cause.** The outbox forgot a named order after 256 requests, the search read 200 rows, and the fee was worked out anew.

**Fix.** A named order is kept until it expires, up to 4,096 requests, and with its fee. The search has no bound. **Cost:** a longer outbox, which each payment rewrites.

**Test.** `TestARepeatReportsTheFeeThatWasCharged`.
