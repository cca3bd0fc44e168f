# N1502: a bill was sent again after another phone of her backup had paid

**Found by** an internal review of the pages, on real processes.

**How it showed.** A bill had no answer, and she paid the till's next from her other phone. The first phone's page then sent its own again: 40.00 for 20.00.

**Cause.** The search for a replacement read only the page's own key, and each phone has another.

**Fix.** It reads all the backup's phones that are in use, and first looks for new ones. Another phone's payment of the very same order counts too, since each key is charged.

**Cost.** One more history for each phone, at each poll while a payment has no answer.

**Test.** The one that names it in `web/test/sending.test.ts`.
