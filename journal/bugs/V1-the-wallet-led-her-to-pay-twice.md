# V1: the wallet led a rider to pay twice

**Found by** an internal review of the clients and pages.

**How it showed.** A new rider's first bill ended as "Unknown", and "I want to send another" charged her under an order that the till did not know. "Send again" charged a bill that the vendor had replaced. Any keystroke in the price replaced a bill that she had scanned.

**Cause.** An account's opening closes earlier orders, which the wallet could not tell from a payment. And the chain cannot know that two orders are one purchase.

**Fix.** Base nodes show that an order is older than the account. The page says so as the link opens, and the client throws `before_opening`. She still needs a new bill. "Unknown" offers no second payment. Once she signs another order to a payee, earlier unpaid ones are offered again only if she ticks that she still owes them. That mark is kept only on the device. An unpaid bill keeps its order when its price changes.

**Test.** `web/test/counter.test.ts`.

## After an exit

The opening's height was read from the account's turn, which an exit overwrites, so such a bill still ended as "Unknown". `client/opening.ts` now finds the opening deposit from the account's index, the headers and the queue. `web/test/expiry.test.ts` shows it.
An order that a full window has forgotten is still "Unknown": no base node can show that it was not paid.

The first fix failed in CI. If a block came between two reads, the account seemed not to be open yet, and the check was skipped. Both now go by one tip, and the test forces that case.
