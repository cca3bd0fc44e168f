# B9: a receipt was shown for a bill that was not paid

## How it showed

The review of c93af6f found it.

A rider scanned the same code again in the same tab, and saw her last receipt, "Final", with nothing paid. She could also change a price of 3.20 to 0.32, or pay
anyone whom a link called "Kiosk", and show the vendor the same green tick.

## Cause

The form was known by its link, so the same link kept the same form and its receipt. A price was only the field's first value. A receipt had the name from the link,
which anyone can choose, and no address.

## Fix

Each link that arrives gets a new form. A link's price cannot be changed. A payment's receipt shows the payee's whole address.

A screen can always be forged, so a vendor should still go by her own page, as `docs/wallet.md` says.

## Cost

A rider cannot add a tip to a link that has a price. She can pay the bare address.

## Tests

The first three of `web/test/links.test.ts`.
