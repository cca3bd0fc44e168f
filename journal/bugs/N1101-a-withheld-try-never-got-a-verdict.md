# N1101: a try whose decline a rebase undid never got a verdict, and opened gates

## How it showed

An internal review of the fix of S1 and J2, on real processes. A second device could not pay the bill, a wallet whose answer had been lost could not finish, and a gate could take the missing verdict for an outage.

## Cause

That fix answered such a try with `outcome_unknown` until its expiry. Wallets go on to the next try only after `declined`.

## Fix

The answer has a stable detail, on which the Go and TypeScript wallets and payouts sign the order's next try. An admit hears `busy`.
At level 3 the sequencer also executes the same try if its expiry shows that it was signed since, which serves a wallet of an earlier release on a second device.

## Cost

One more height in a snapshot.

## Tests

`TestATryThatIsSignedAfterARebaseUndidItsDeclineIsPaid`, `TestNobodyIsToldOfARefusalThatMayNotLast`, and one in `web/test/orders.test.ts`.
