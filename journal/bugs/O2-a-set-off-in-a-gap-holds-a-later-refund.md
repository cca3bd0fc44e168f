# O2: a set-off in a gap holds a later refund

## How it showed

In the office's test world, a charge was set against a debt, and the log was then lost. A month later she was charged and kept out, and was not refunded. With the log whole, she is.

## Cause

The first charge is in a gap, so it is held. It still is after it has made up for the debt, and the next credit of that amount cannot go back.

## Fix

What has been set off holds no refund of a sale back.

## Tests

`TestASetOffThatARestorePutInDoubtHoldsUpNoLaterRefund`.
