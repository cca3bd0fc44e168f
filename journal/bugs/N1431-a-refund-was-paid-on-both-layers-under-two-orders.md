# N1431: a refund was paid on both layers, under two orders

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** A vendor paid a refund's order in base money. Her rollup account then forgot that order, and `kestrel refund` paid under the next. The reverse worked too: after a refund under the next order, a transfer paid the first.

**Cause.** Each asked the other layer about one order, and a refund can have several.

**Fix.** `refund` also asks about every order that it can have shown her: the first, and the one above each that her account has paid since. A transfer whose order is closed on the rollup counts a payment to its payee of a later order with that number.

**Cost.** A refund whose first order is closed makes one call for each height at which the vendor has paid since the sale.

**Test.** `TestARefundIsPaidOnceOnBothLayersThoughItsOrderChanges`.
