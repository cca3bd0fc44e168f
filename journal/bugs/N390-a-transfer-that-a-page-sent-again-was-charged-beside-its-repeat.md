# N390: a transfer that a page sent again in silence was charged beside its repeat

## How it showed

An internal review of the clients found it. A reorg dropped base money while the page was closed, and the shop told the rider that nothing had come. She opened the page, which sent the old bytes again
and still said "Sent". She paid again, and the shop had both. A test then showed the same of a payment that the operator had confirmed and lost.

## Cause

The pages guarded a repeat only if they had themselves told her of a setback. But her payee can tell her too.

## Fix

Any setback counts, whoever has heard of it. A request that is found missing is marked `missed` before it is sent again. If it is back, the next order to its payee stops once with `check_resent`.
If it is not back yet, a payment's repeat takes its nonce, and a transfer's waits for the base chain's answer. A transfer's row says that it went through late.
`Transfers.send` looks for the unsettled transfers to that payee itself, so it does not matter whether a poll has run ([N394](N394-a-repeat-was-signed-before-the-first-poll.md)).

## Cost

One more press for the next payment to that payee after such a setback, and a call to a base node for each transfer to him that is not final. Stored requests have new optional fields, and old ones are read as before.
A transfer that somebody else put back before the page looked was not marked, until [N398](N398-dropped-base-money-was-still-charged-beside-its-repeat.md).

## Tests

`web/test/resent.test.ts`, in both pages, and the two in `web/test/setbacks.test.ts` that name N390.
