# N273: a page that had been held for another device's failure was not held for the next

## How it showed

An internal review of the fix for [B8](B8-pages-a-declined-payment-was-charged-beside-its-repeat.md) found it, in a real browser with honest nodes. The page said to wait, and stayed open.
Over 64 blocks later another forced payment failed, the page signed its repeat with a new nonce, and 40.00 was charged for 20.00.

## Cause

A follower's word holds a page for at most 64 blocks, and they were still counted from the first failure.

## Fix

The page remembers which requests it was held for. Once a base node has dealt with them, and shows none to be another key's, the count begins again. A follower that names others' requests still gets only 64 blocks.

## Cost

A few more questions to a base node, on a press that is held.

## Tests

"a wallet that was held for another device's failure is held for the next one too" in `web/test/forced.test.ts`.
