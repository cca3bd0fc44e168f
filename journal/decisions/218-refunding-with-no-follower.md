# What can a refund rest on, if no follower is believed?

**This holds in part.** One order for each sale holds. A refund now names its sale ([502](502-where-does-a-refund-name-its-sale.md)), and an expired one goes by turns ([416](416-a-payee-and-her-office-take-turns.md)).

## The problem

[Decision 201](201-refunding-once.md) took a follower's word that a closed order had gone unpaid, and that no office had paid. Either could have a sale refunded twice ([N771](../bugs/N771-a-refund-could-be-paid-twice.md)).
A base node can show that a payment was made, if told where to look. It can show that none was only while the order is open.

## Options

Only the last was built.

| | What goes wrong |
| --- | --- |
| Wait for every follower | They can all hide it, and a page has one |
| Remember refunds in the wallet | It knows nothing of another device, or of an office |
| Check the follower's statement against the proved balance | It can hide a sale of the same amount as well |
| Read every block since the sale | A day at the peak is 900 GB |
| Have base nodes index payments by payee and order | They would keep a follower's largest index, for ever. It would not settle the race with an office |
| Have the office use the payee's order | It has another key, so another window. The payee's may be on no machine |
| Refuse to refund an agency's fare | Nothing on the chain says that a payee has an office |
| **One order for each sale, and a time for each refunder** | After about a day the vendor must go by her own books |

## Why it pays once

The order's height is that of the sale's batch, which is fixed once the sale is final. It was the height of the sale's order, but a rider who counts may have drawn that hours before, and a plain nonce has none.
Every device signs that order, and no other, so the chain pays at most one. They sign the same bytes too, so each hears the same confirmation.

Every try expires with the sale. An office signs only when the final clock is past that, so the payee's refund is by then final, where the office's own follower has it, or never runs. That delays an office's refund by some 128 blocks.

## What it costs

The order is of no use after the sale's expiry, or once the vendor's account has forgotten it. That takes more gaps above it than her window holds: 8, and one for each gap bond of her balance. Each refund of a later sale makes one.
The wallet then asks the followers where a refund is, and checks it at a base node. With none it fails with `refund_unknown`, and names the lowest open order with the sale's number, so that a payment by hand is still tied to the sale.
It names none if an order below the sale's is still open. Accounts forget from below, so the sale's was then used.

An office still believes its own follower. After a start it also waits out any refund that it may have lost ([N773](../bugs/N773-books-from-a-backup-refunded-again.md)).
