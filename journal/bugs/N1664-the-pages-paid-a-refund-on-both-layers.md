# N1664: the pages paid a refund on both layers, under two orders

**Found by** an internal review of N1431, on real processes.

**How it showed.** A vendor's account forgot a refund's first order, and `kestrel refund` paid under the next. "Send base money" then paid the first: 1.00 for 0.50.

**Cause.** N1431 was fixed only in Go.

**Fix.** Where an order is closed on the other layer, a payment to its payee of a later order with that number counts. A base node's word that the first is closed does not rule such a payment out, though the first version took it so.

**What is left.** Once base nodes show the first order closed, the later payment is seen only when it is posted, and with no follower only when they have run it.

**Test.** `web/test/renewed.test.ts`.
