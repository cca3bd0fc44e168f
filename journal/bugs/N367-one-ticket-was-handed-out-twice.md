# N367: one ticket was handed out twice

## How it showed

An internal review of the fix for N362 had a payment with `--expiry` declined, and then ran it twice with `--sign-only`. Both gave the same ticket, with status 0.
Once that was spent, the same `pay` said `confirmed`, and charged nothing.

## Cause

With a fixed expiry the ticket has the declined payment's very bytes. N362's fix kept those written off, so that a repeat would take their nonce. That also made them no rival.

## Fix

Such a ticket has a mark of its own. It still awaits a repeat, and is a rival until it is declined again, so the next order stops.

## Cost

The outbox has one more optional field. If the ticket is later dropped, its repeat needs `--nonce`.

## Tests

`TestATicketWithADeclinedPaymentsBytesIsHandedOutOnce`, in `test`.
