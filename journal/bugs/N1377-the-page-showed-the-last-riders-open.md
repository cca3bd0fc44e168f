# N1377: the page showed the last rider's "Open"

## How it showed

An internal review read it in the code: while the next rider's scan waited, the screen still said "Open".

## Cause

A verdict stayed for 4 s, or until the next one came.

## Fix

A scan of another ticket clears it at once.

## Tests

"the last rider's verdict is gone while the next one's is awaited", in `web/test/gate.test.ts`.
