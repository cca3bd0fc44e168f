# G5: a rider owed for a barrier that never moved

## How it showed

An internal review of the gate found it on real processes. A gate ended between its decision and its barrier. She rode at the next gate on her order's next try, paid, and was billed again.

## Cause

A refund looked at `Passed`, and a debt did not.

## Fix

A review marks a fare that has failed with no passage, and it counts as refused. A late `Passed` undoes that. A first try only added the condition to `isUnpaid`, but stored totals and lists of debts would then have kept such a debt for ever. With the mark it goes at its next review.

If the first gate settles first, she is refunded that fare at its expiry, and owes the one that she rode on.

## Tests

`TestNobodyOwesForABarrierThatNeverMoved`. The debtors of older tests now have the `Passed` record that a real gate writes.
