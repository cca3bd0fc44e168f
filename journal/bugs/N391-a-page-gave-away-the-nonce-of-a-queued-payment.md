# N391: a page gave away the nonce of a payment that it showed as queued

## How it showed

An internal review of the clients found it. In an outage a rider paid a fare and then a kiosk, both "Not sent", and forced the second. When the operator was back she paid the fare again, and the kiosk's payment failed.
If she forced both, both said "Queued", and one failed.

## Cause

The kiosk's payment took the fare's nonce, to cancel it, and the fare's repeat had to take that nonce too. The wallet counted on the operator to refuse the repeat, which it does only once the rival has run. `sendAgain` never looked for a rival.

## Fix

- While the operator does not answer, a payment that was not sent keeps its nonce from other payees. One that took it could not use it up, and she could force only one of the two. A repeat still takes it.
- Two requests can still come to share a nonce. Then nothing is signed, sent again or retried with the nonce of one that is queued or being forced (`nonce_held`). Nor is an old one sent again against one that is in doubt.
- Forcing a request whose nonce a confirmed one has stops once (`nonce_confirmed`), as on the command line. A false confirmation cannot keep her from forcing.

A fresh nonce for the repeat would not do: the fare's first bytes could then be charged beside it.

## Cost

An operator that calls a payment unsent, and then gives no account, keeps the next payment to somebody else from cancelling it. It can be charged, as its row says, but never beside its repeat.
A repeat whose nonce is queued waits until a base node has executed that entry: some 104 blocks, or the deadline and 40 more with no operator. Other payees and the exit do not wait.

## Tests

`web/test/queued.test.ts`, and the two in `web/test/setbacks.test.ts` that name N391.
