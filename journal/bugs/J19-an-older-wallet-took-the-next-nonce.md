# J19: an older wallet took the nonce that this one counted to

**Found by** a run beside a released wallet, in [decision 124](../decisions/124-what-a-wallet-signs.md).

**How it showed.** Before orders were on, a funded payment was refused with `nonce_used` if an older wallet with the same key had paid in between.

**Cause.** That wallet takes the account's next plain nonce, which is the one after this wallet's last.

**Fix.** Until orders are on, the command line asks for the account's next nonce, and draws if its own has been passed. It never signs the number that it is told.

**Cost.** One more call for each purchase on such a chain. Two wallets that sign in the same moment can still meet, and one is then refused.

**Test.** `TestAWalletDoesNotCountOnToANonceThatAnOlderOneHasTaken`.
