# N1662: a reorg hid a replacement

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** A bill was signed at 226, and another device paid the next in block 229. A reorg put that in 198, and the page sent the first: 40.00 for 20.00.

**Cause.** The search began at the height of the signing, which holds only on that fork. With a named expiry it had even that height wrong.

**Fix.** A request keeps its fork, and its height if its expiry is named. On a later fork the search begins after the newest block that was there at the signing. A payment between that and the signing may be earlier or later, so she is asked.
Always starting 40 blocks lower was rejected: with no reorg at all, it would hold every bill that closely follows another to the same payee.

**Cost.** Up to six headers for each search after a reorg. A stored payment has one more field, `fork`, which is taken for 0 where it is absent.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
