# N90: a second purchase was confirmed with the bytes of the first, and never paid

## How it showed

An internal review of the clients found it, with no fault. After a declined `kestrel pay alice metro 100000`, five payments of 2.75 to the same payee
all ended with 0 and "confirmed". They had one ID, and one fare was charged. The pages did the same.

## Cause

The fix of B8. A smaller payment does not replace a declined one, so every later payment to that payee takes the declined nonce, and counts on the operator to refuse it.
But with the same amount and the same expiry, as within one block, it is the very same bytes, and paid bytes are confirmed as often as they are sent.

## Fix

If the bytes that a new order comes to are in the outbox, and the rider was not told that they did not go through, nothing is sent.
The command line says `nonce_used`, as the operator would have a block later. The pages say `must_wait`, a code of their own. It holds for every kind of request.

## Cost

None beyond B8's: such a payment waits until a base node shows which request used the nonce.

## Tests

`TestASecondPurchaseIsNotPassedOffAsTheFirst` in `test`.
"a second purchase in one block is not passed off as the first" and "nor is a second transfer" in `web/test/once.test.ts`.
