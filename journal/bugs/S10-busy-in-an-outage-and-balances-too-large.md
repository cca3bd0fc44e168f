# S10: `busy` in an outage, and balances that were too large

## How it showed

Internal reviews saw a tap end as `busy` 13 s after every gateway had died, and 24 to 30 balances refused as `too_large` in JSON.

## Cause

Only a gateway that said `unavailable` ended an old `busy`. The limit of 1 KiB left no room for base64.

## Fix

A call to a gateway may now have 2 KiB.

The `busy` is open. Ending it after a second with no answer was tried, and called overloads outages, which `TestATapThatWasShedEndsAsBusyUnlessAnOutageHasShownSince` caught. It should also ask whether any line is open.

## Tests

`TestAnOldBusyDoesNotStandForGatewaysThatAreDead`, marked, and `TestThirtyBalancesCanBeAskedForInJSON`.
