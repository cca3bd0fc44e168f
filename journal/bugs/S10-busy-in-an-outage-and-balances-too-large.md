# S10: `busy` in an outage, and balances that were too large

## How it showed

Internal reviews saw a tap end as `busy` 13 s after every gateway had died, and 24 to 30 balances refused as `too_large` in JSON.

## Cause

Only a gateway that said `unavailable` ended an old `busy`. The limit of 1 KiB left no room for base64.

## Fix

A call to a gateway may now have 2 KiB.

A tap ends as `unavailable` if no line is in service and none has shown for a second that the operator is. Either condition alone called overloads outages, which two older tests caught.

A question that finds no turn at a gateway had the same fault. It now hears `unavailable` if the sequencer, or the followers, have answered none for 700 ms.

## Tests

`TestAnOldBusyDoesNotStandForGatewaysThatAreDead`, `TestThirtyBalancesCanBeAskedForInJSON` and `TestEveryDocumentedMaximumFitsInEachEncoding`, which found no other.
`TestQuestionsToASilentLeaderHoldUpNoneToTheNext` no longer accepts `busy`.
