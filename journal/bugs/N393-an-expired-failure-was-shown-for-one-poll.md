# N393: a request that had failed and expired was shown for one poll

## How it showed

An internal review of the clients suspected it, and tests bore it out. A page that was opened after a lost payment, a reverted top-up or a dropped transfer had expired listed the failure once, and then removed it.

## Cause

Expiry ended both the guard on a request's nonce and its row.

## Fix

It now ends only the guard. The row stays, as failed or unknown, until she dismisses it. If the outbox is full, the oldest such row makes room, so that none can keep her from paying.

## Cost

Old failures must be dismissed, and those in the outbox are asked about at each poll until then.

## Tests

The three in `web/test/setbacks.test.ts` that name N393.
