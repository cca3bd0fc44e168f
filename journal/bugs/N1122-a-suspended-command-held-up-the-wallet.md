# N1122: a suspended command held up the wallet

**Found by** an internal review of the clients.

**How it showed.** While one command was suspended with a lock, every other waited for ever.

**Cause.** The lock had no time limit.

**Fix.** After 20 s a command fails with `busy`, and names the cause.

**Test.** `TestASuspendedCommandDoesNotHoldUpTheOthersForEver`.
