# N396: a page told her to pay again what her own repeat was paying

## How it showed

An internal review of the fixes for N390 to N394 found it. In an outage she repeated a payment and forced the repeat. She then tried to force the first, and was told to pay again once the other was final. She did, and the shop had both.

## Cause

`nonce_held` and `nonce_confirmed` each had one text, which is right only if the rival is to another payee.

## Fix

A rival to the same payee gives `repeat_held` or `repeat_confirmed`. These say not to pay again if both are for the same thing. What is sent, and when, has not changed.

## Cost

Two more codes, which never leave the page.

## Tests

Those in `web/test/stops.test.ts` that name N396.
