# N1500: the pages called a paid order another purchase's

**Found by** an internal review of the wallets, on real processes.

**How it showed.** She paid a bill with `withdraw --to PAYEE --order`, and then opened its link. The page said "Declined", and told her to ask for a new bill. The withdrawal's row said that it would be paid to her own base account.

**Cause.** Only a request of the same kind counted as the order's payment.

**Fix.** `paysFor` counts any kind that pays the payee, in the three places that said `order_taken`. What she sends to herself still goes by its kind, since a payment to herself withdraws nothing.

**Test.** The one that names it in `web/test/layers.test.ts`.
