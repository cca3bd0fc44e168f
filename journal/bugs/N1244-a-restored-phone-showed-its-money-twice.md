# N1244: a restored phone showed its money twice

## How it showed

An internal review of V3's fix restored a wallet with "It is this phone". It showed $100.00 to spend, and also "$100.00 is with another phone".

## Cause

The restore notes every used address of her words, and the list of other phones did not leave out her own.

## Fix

The list leaves it out.

## Tests

The restore of a vendor who has cashed out, in `web/test/backup.test.ts`.
