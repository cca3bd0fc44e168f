# W1: In Go, a burn of 0 stood for everything

Found by an internal review of the clients.

**Cause.** `wallet.Purchase` took an amount of 0 for the whole balance, and only the command's parser kept that from riders.

**Fix.** Everything is now asked for by `Purchase.All`, and 0 alone is `zero_amount`.

**Test.** `TestABurnOfNothingIsNotOfEverything`.
