# N94: a browser that died soon after a press forgot the payment, and the rider paid twice

## How it showed

An internal review of the clients found it, in Chromium with a profile on disk. The gateway confirmed a payment, the answer was lost, and the browser was killed 3, 10 or 30 s after the press.
Started again, it showed a plain form, and 5.50 was charged for a bill of 2.75. Killed after 65 s, it showed "You already sent $2.75".

## Cause

The outbox and B3's notes were only in `localStorage`, whose `setItem` returns long before the disk has the write, and which has no way to wait for that.

## Fix

`web/src/ui/durable.ts` copies every write to IndexedDB, in a transaction of strict durability. No payment, withdrawal, top-up or transfer is sent, or sent again, before that has completed.
A new key and a lost phone's move are flushed before the page reloads. `localStorage` stays what the pages read, so they choose a nonce and store it in one step, as before.

Each write has a stamp beside it, and a page that opens puts back only the copies that are newer. So a copy cannot undo a later write or removal that never reached IndexedDB.

At first a removal deleted the copy, so a crash could undo it. An internal review of the fix showed that a dismissed fare then came back as being sent, and that opening the wallet paid it.
A removal now leaves a stamped tombstone, and a page that opens removes any older item. It drops a tombstone that is an hour old, if the item is absent.

A page that cannot read IndexedDB within 15 s may have missed a payment, so it sends none. An exit never waits for a flush, and the two pages that get money out send base money even if the flush fails.

## Cost

A write to the disk before each sending, and a read as each page opens. Neither was measured. The key is stored in two places, in the same form.
Without IndexedDB a browser cannot pay, and if it hangs each page opens 15 s late.

## Base money, in a browser that can keep nothing

There a crash, or closing a page whose storage is blocked, still lost the record of base money that was sent from an exit page, and the form gave no warning. Refusing to send would leave her no way to move the money that she has got out.

Now the two exit pages need no record. A transfer's expiry is a multiple of 21,600, and signing is deterministic. So before it sends, the page works out the ID that this very order would have had under each of the key's latest eight nonces
that it has no record of, with each expiry of the last day, and asks a base node for it. If a block has one, it shows "You already sent", and she decides. One that no block has yet shares its nonce with the repeat, if it had the lowest that is free.

That costs up to 24 more questions before a transfer from those pages, twice if a link names the amount, and a transfer is valid for 12 to 24 hours, not 24. The same amount to the same address from another browser also stops once.
A lost transfer is not found if the new amount differs, if eight other transfers or top-ups have followed it, if an earlier build signed it, or if IndexedDB works again and she repeats it from the wallet's page.

## What that left open

An internal review of that fix sent two transfers, lost both records, and had a reorg drop both. The repeat of the second took the nonce of the first, and the payee's copy was charged too.
With no record, and nothing on the chain, the page sees the same as if only one had been sent. So no one nonce is right in both histories, as in [B8](B8-command-line-a-declined-payment-was-charged-beside-its-repeat.md).

## Tests

`web/test/crash.test.ts`. For the tombstones it puts back an older `localStorage`, as a crash does. Its last three tests are of base money, and the very last is expected to fail.

## Ended by orders

The search for lost transfers is deleted, and a transfer is valid for a whole day again. The form has its order in the page's address before she can press ([decision 128](../decisions/128-where-a-page-keeps-an-order.md)),
so the same address is charged once with no storage at all, through any reorg. All three tests reopen or name that order, and pass.
If both the storage and the address are lost, a transfer that she types again is a new one. The old search did stop some of those.

## Since then

IndexedDB is the only copy, so the stamps, the tombstones and `durable.ts` are gone ([decision 541](../decisions/541-one-copy-of-the-pages-state.md)).
