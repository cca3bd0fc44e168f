# N399: somebody else could have a lost payment charged beside its repeat

## How it showed

It is what the fix for [N397](N397-a-page-sent-a-lost-payment-again-after-its-repeat.md) left. Tests showed three cases in the page.

1. The operator confirms a payment and loses it. She pays again while it is silent, and whoever has seen the first submits it.
2. Somebody puts a lost payment back before her page has asked about it. Her repeat was not stopped.
3. Two requests with different nonces are turned away and then charged. One `check_declined` covered both, even if it stopped a payment to somebody else. Top-ups and base money had this too.

## Cause

While the operator is silent, the page cannot tell a lost payment from one that holds, nor a repeat from a second purchase, and it signed without a word.
It took a new position for the same confirmation. And a stop cleared the marks of all that had been charged late.

## Fix

1. Each confirmed payment that the operator is silent about stops one order to its payee (`check_unanswered`), unless a follower shows it as posted at its position. The page first asks three more times, to wait out a failover.
   To give the order the first one's nonce would make every second purchase in an outage fail.
2. A payment that the operator or a base node shows at another position is marked as missed, and so stops one order (`check_resent`). Both a poll and the signing look for that.
3. A stop uses up the mark of one nonce, and only of the order's own payee (`stopAtLate` in `missed.ts`).

A request gives each of the first two stops once only, so an operator cannot use them to keep her from signing what she wants to force. Neither applies to a withdrawal to herself, and an exit does not pass through this code.

## Cost

One more press for each such request. A rebase that only moves a payment costs one too. If she presses again, both can be charged, as the stop says: [N471](N471-a-repeat-that-she-insists-on-in-an-outage-can-be-charged-too.md).
The further questions take 1.7 s, or up to 11 s if they time out. A payment to a payee whose last one is executed but not yet final can take one more call to a base node. Stored requests have new optional fields.

Only the newest 32 confirmations to a payee are asked about. A payment that comes back at the very same position is [N401](N401-a-lost-payment-can-come-back-at-its-own-position.md), and the command line is [N400](N400-the-command-line-does-not-stop-three-kinds-of-repeat.md).

## Tests

`web/test/putback.test.ts`, and the one in `web/test/stops.test.ts` that names N399.
