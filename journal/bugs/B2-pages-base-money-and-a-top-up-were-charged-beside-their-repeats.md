# B2, in the pages: base money and a top-up were charged beside their repeats

## How it showed

The review of c93af6f found it.

A rider sent base money to a friend and then to a shop. A reorg dropped both, and the money that paid for them, so the page said "Declined. No money moved".
She sent the shop's again, under the friend's nonce. The shop submitted the old bytes, which it had from the abandoned block, and was paid twice.
A top-up that was made anew after "Reverted" also took a fresh nonce, and anyone could submit the old one.

An internal review of the first fix found two more faults. All transfers were stored as one list, so a tab that had not yet seen another's declined transfer erased it, and with it the guard on its repeat.
And a refusal from before a reorg was taken as a sighting that could never be proved, so a repeat waited longer than the page had said.

## Cause

Only payments and withdrawals gave their nonce to a repeat. Transfers and deposits took the next one. The same mistake was made in three more places: a dismissed
deposit was forgotten, a declined transfer was forgotten after 32 others, and a reverted request that a stranger queued again no longer counted as turned away.

## Fix

Both layers follow one rule, in `web/src/client/nonces.ts`, and `docs/repeat-cases.json` has its cases. A request that was turned away is kept until it expires or
can never be charged, and the next one of its kind to its payee takes its nonce. If it has been charged after all, that next one stops once with `check_declined`.

A base node shows a base account only at the tip, and without its gaps, so `basenonces.ts` has to prove that a nonce is used for good. It notes a height at which
the nonce was seen used: a block has another of this wallet's requests with it, or it is the highest used, or the chain has refused it as `nonce_used`. Once that height is
40 deep, and its block is still the one that was seen, the nonce is used for good. A block's `fork` tells that. A refusal counts only on the fork that gave it.

Each transfer is stored under a name of its own, as the outbox's requests are.

## Cost

If another request has used the nonce of one that was turned away, the next to that payee is declined for up to 40 blocks, and the page says to wait.
A wallet makes a few more calls each block while it holds such a request, and refuses a new transfer with `busy` while it holds 256.
Stored transfers have new names, and they and deposits have new fields. Those that an earlier build stored are read as before.

## Tests

In `web/test/twice.test.ts`: the two cases as they were found, a dismissed top-up that is charged after all, a nonce that is used and then freed by a reorg, and
a transfer that is remembered through many others. The review added "a refusal from before a reorg", "a tab that has not yet seen" and "the list of transfers that an earlier build stored". `web/test/repeats.test.ts` runs the table.
