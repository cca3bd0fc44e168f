# G13: anyone could read a rider's debts

## How it showed

An internal review of the promises found it by reading. A debt has the time of its ride.

## Cause

The office answered anyone who knew her address.

## Fix

Her wallet signs the question, for one agency and with its time. The administrator's token will do too. A stranger's question no longer writes to the books.
Her pass and her standing, even `owing`, stay open to all. Gates fetch every account's bit with no key, and balances and exits are on the chain, so the reason could mostly be worked out.

## Cost

A wallet that does not sign sees that she owes, and not what. The follower that passes a question on can repeat it for a day.

## Tests

`TestOnlySheAndTheAgencySeeHerDebts`. The repayment in `ride.test.ts` goes through a follower.
