# W1: withdrawing 0.00 gave away the whole balance

**Found by** an internal review of the clients.

**How it showed.** In TypeScript, `wallet.withdraw(parseMoney("0.00"), partner)` paid the partner all 500.00, and answered `amount: 0`.

**Cause.** On the wire a burn of 0 means everything, and `Wallet.withdraw` passed its amount straight on. `paymentLink` had the same habit: a price of 0 made a link for any amount.

**Fix.** Both refuse 0 as `zero_amount`. The whole balance is `withdraw("all")`, and an open bill has no amount. A program that meant either by 0 must say so. The other public functions that take an amount refused 0 already.

**Test.** `web/test/amounts.test.ts`.
