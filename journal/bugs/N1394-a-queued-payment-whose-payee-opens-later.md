# N1394: the exit page counted a queued payment whose payee opens an account only afterwards

**Found by** an internal review of the pages, on real processes.

**How it showed.** The page promised 0.00, and 100.00 came out.

**Cause.** A base node calls a key opened once any deposit to it is queued, also behind her payment.

**Fix.** The two entries' places in the queue are compared.

**Cost.** A call at each poll for each of her queued payments.

**Test.** The one that names it in `web/test/outage.test.ts`.
