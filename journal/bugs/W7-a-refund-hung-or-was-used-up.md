# W7: A refund hung, or was used up by retries

Found by an internal review of the clients.

**Cause.** A refund's order was checked against the base layer, where it had been forgotten, and each decline used a try.

**Fix.** A refund skips that check. While the balance is short, a named order's declined try is sent again in the place of a new one.

The rest of the row had three causes.

- **Twins.** A refund's order is the sale's block and 28 bits of its ID, which two sales can share. Now an order that paid for something else gives way to the next height's. Sales that also share payer and amount are ranked by their IDs, and each has four heights of its own. Counting refunds was rejected: refunding the second twin twice would have paid twice.
- **A forgotten order** (N771) refunded nothing. Now base nodes show that no refund was made ([decision 360](../decisions/360-a-denial-that-needs-no-follower.md)), and every device takes the lowest open order.
- **A stranger** (J21). After the expiry any key's matching payment passed for an office's. Now the agency's file says which key that is, and any other is only named beside `refund_unknown`.

After the expiry a refund is still by hand, since an office may be paying it at that moment.

**Tests.** `TestRetriesOnAnEmptyAccountUseUpNoOrder`, and `test/refund_test.go`.
