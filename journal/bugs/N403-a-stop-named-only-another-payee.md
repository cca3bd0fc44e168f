# N403: a stop was spent by a message that named only another payee

## How it showed

An internal review of [N400](N400-the-command-line-does-not-stop-three-kinds-of-repeat.md)'s fix had a payment to one payee and one to another charged late. The repeat of the first was stopped, by a message about the second,
which said to run the command again if this was a new payment. It then paid twice. That took either no follower, or a second late charge after the first had stopped somebody else's order.

## Cause

`checkDeclined` and `checkBlocks` worded their warning first, and then spent the stop of whichever request the order might repeat.

## Fix

The warning begins with that request, if it does not name it already.

## Cost

None.

## Tests

`TestAStopNamesTheRequestThatItIsSpentOn` and `TestAStopWithNoFollowerNamesThePaymentToThisPayee`, in `test`.
