# N80: `sweep` and `exit` ended while a forced withdrawal to the key was in the queue

## How it showed

An internal review of the clients found it, on real processes and with no fault. One rider forced a burn to a lost key. `kestrel sweep` then said "Nothing more can be moved", and the money
arrived afterwards, for the thief. It took a key with no rollup account, or one that had exited before. The pages' exit did the same.

## Cause

For such a key no exit is queued behind the burn. `GetExit` told of queued deposits and forced payments, but not of forced burns, and the wait of [A6](A6-sweep-was-complete-with-money-left.md) covered only burns that had been processed.

## Fix

`deposit_height` counts another key's forced burn too, and an exit does not end before the settled clock has reached that height. The chain keeps no such height for a key with no account,
so for that an exit waits until every entry that was in the queue at its start is final. Both the command line and the pages do so.

## Cost

If the queue is not empty, an exit or sweep of a key with no rollup account takes some 128 blocks where it took 64, and up to D + 64 with no operator.
A forced burn to an empty account costs that account one more round of its exit.

## Tests

`TestAWithdrawalInTheQueueIsWaitedFor` in `internal/wallet/exit`, and "an exit collects a forced withdrawal that is in the queue when it begins" in `web/test/exit-again.test.ts`.
