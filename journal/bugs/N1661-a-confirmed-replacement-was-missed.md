# N1661: a replacement that was confirmed and not posted was missed

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** Another device paid the next bill, and the till said Paid. Before that was posted her signal returned, and the page sent the first: 40.00 for 20.00.

**Cause.** The search read only the chain.

**Fix.** It first asks the operator for the balance of each of her keys. Unless that is the posted one, it cannot tell, and asks again at the next poll. Nor can it if the operator is silent,
unless the key has no rollup account, or a fallback had passed the operator before the signing and its batch clock has not moved since. A rider whose operator is gone for good needs that exception.
Her own known payments are not taken off the balance: they are posted within a block or two, and a wrong guess about one could hide another.

**Cost.** Two calls for each key and search. While the operator is silent, or the follower is, a transfer with no answer or one that a reorg took waits for her word.

**What is left.** The operator names no payments, so unposted money to her of exactly the same sum hides one. The note of a bill that waits for a top-up still reads only the chain; it sends nothing by itself.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
