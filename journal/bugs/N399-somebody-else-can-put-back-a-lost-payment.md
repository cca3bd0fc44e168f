# N399: somebody else can have a lost payment charged beside its repeat (open)

## How it showed

It is what the fix for [N397](N397-a-page-sent-a-lost-payment-again-after-its-repeat.md) leaves. The operator confirms a payment and loses it. She pays again while it is silent, and whoever has seen the first submits it. A test shows both charged.

By reading, and not run: the repeat is not stopped either if somebody puts a lost payment back before her page has asked about it. And one `check_declined` covers all of a payee's requests
that were turned away and then charged, so if two of them have different nonces, the second's repeat is not stopped.

## Cause

While the operator is silent, the page cannot tell a lost payment from one that holds, nor a repeat from a second purchase. So the new one gets a new nonce.

## Fix

None yet. To give it the first one's nonce would make every second purchase in an outage fail. Left to try: stop once before signing if the operator is silent and no follower shows the first as posted;
mark a confirmation whose position has changed; and give `check_declined` once for each request, as [N398](N398-dropped-base-money-was-still-charged-beside-its-repeat.md) does for `check_resent`.

## Cost

None.

## Tests

The one in `web/test/stops.test.ts` that names N399, which is expected to fail.
