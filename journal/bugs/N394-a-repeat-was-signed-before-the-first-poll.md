# N394: a repeat that was signed before the page's first poll was charged beside what it repeated

## How it showed

An internal review of the clients suspected it, and tests bore it out for a top-up that a reorg had dropped, and for a payment that the operator had dropped or lost. The repeat got a new nonce, and the old bytes were charged too.

## Cause

Only a poll asked what had become of those. It is [N260](N260-a-dropped-payment-was-charged-beside-its-repeat.md) again, in the pages.

## Fix

Before it signs, the wallet asks about the requests that the new one may repeat: a base node about top-ups, and the operator about confirmed payments whose nonce is not yet shown as used. The repeat takes the nonce of one that is gone.

## Cost

A call for each such top-up, and up to 32 at once to the operator. As on the command line, an operator that is silent, or goes on saying "confirmed", retracts nothing.

## Tests

The three in `web/test/setbacks.test.ts` that name N394.
