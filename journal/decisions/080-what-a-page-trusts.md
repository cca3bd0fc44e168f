# 080: What may a page believe, and which nonce does a replacement take?

**This holds in part.** What a page may believe holds. A purchase is now its order ([540](540-what-the-pages-stopped-guessing.md)).

## The problem

Findings S8, S10 and S14 all held for the pages. `web/test/lies.test.ts` was written first, and all 11 tests that it then had failed on the old code.
A gateway that turned a fare away and raised the reported nonce could charge every try. "Declined" was not the only way to do so: `busy`, which the page showed as
"Not sent", a confirmation followed by a drop, and the Dismiss button each worked too. A follower's receipt alone made a payment "Final" and took it out of the outbox.
Two tabs that paid at once were told "Confirmed" 16 times and charged 10 times, because both signed the same bytes. In another run one was told "It was refused (not_found)".

## When a payment is final

Headers commit to accounts and burns, and not to receipts. The options were argued, not built.

| Option | For | Against |
| --- | --- | --- |
| Call everything the follower's word | No new read | A vendor could never see a checked payment |
| A proof that the nonce is used | No new read | It does not say by which request, and a replacement shares its nonce on purpose. A window also forgets gaps. It is no help to the payee |
| Download the batch's block | No new read | 5 MB at peak, on a phone, and a payment in a batch can still have failed |
| **Ask a base node what it executed at a position** | Little more than the 187 signed bytes, for payer and payee alike. The answer never changes, so it is asked once | A new read, and a node that started from a snapshot has no record of older blocks, so the page asks the others |

The position comes from the gateway or the follower, and is only a hint: the page compares the ID of the bytes, and shows the payer, the payee and the amount from them.
A withdrawal is then found among the base node's unpaid burns, so it is claimed with no follower at all. A page has one follower, the site that served it,
so "ask another" means a base node.

## Which nonce

A request that the rider was told had not gone through is *replaceable*, and the next request takes its nonce until a base node shows that nonce as used.
The mark is sticky. Without that, a follower could call the declined fare posted just before she pays again, and win a fresh nonce for the second.
For the same reason nothing that a follower says is stored.

The price: if the declined fare is charged after all, or another device takes its nonce, payments fail with `nonce_used` for some 40 blocks. Then one is stopped, unsigned, with `check_declined`.

At first a nonce went only to the next payment. So a gateway could decline 20.00, falsely confirm a purchase of 1.00 under the same nonce, get the repeated 20.00 under a fresh one,
and charge 40.00, as a test showed. Now a *repeat* (the same kind, payee and amount) takes the declined nonce even if a different request was confirmed under it.
Only the confirmation of a repeat closes the nonce early, since daily fares must flow. Once a base node shows the nonce as used, the repeat takes a fresh one: silently if a
base node's receipt shows that the other request used it, and otherwise after one `check_declined`.

The price: an honest operator refuses such a repeat for some 40 blocks, and the page says so. Other payments are not held up.
And the outbox keeps one dismissed request for each different payment, not for each nonce, so 256 different ones that are all turned away fill it until they expire.

## Two tabs

The outbox was one list in `localStorage`. Chromium gives each tab a cached copy, so one tab's update could erase a request that another had just added, and that tab's
`not_found` was shown as a refusal. A lock alone would not mend it, since a lock does not flush the cache, and there is none without HTTPS.
IndexedDB has transactions, but would make every caller asynchronous, the exit included.

Now each request has its own name in the store, the sender keeps its own copy, and after the first write no storage error is thrown. A Web Lock, where there is one, only keeps two tabs from choosing one nonce.
