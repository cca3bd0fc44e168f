# N1477: the office misses a refund by withdrawal

## How it showed

In an internal review of [N1436](N1436-a-refund-by-withdrawal-was-paid-again.md), a rider was charged and kept out. The payee paid the refund's order with `withdraw --to RIDER --order`, and the office later paid her 2.75 more.
By reading, a transfer or a deposit is missed too.

## Cause

`findRefund` asks followers for the payments to her that have the refund's number. Their index holds only payments on the rollup.

## Fix

If the payee's account has closed any order with the refund's number, the office reads the burn log since the tap, and looks up each withdrawal to the rider. The payee's own history would do too, but it has every fare.

It also asks a base node whether base money has closed the order that the payee's wallet shows, for which it now keeps the height of the fare's batch. If so, a duty of its own reads the blocks for the transfer or deposit, and the refund waits.

## Cost

Two more calls to a base node at each look at a refund that is due, and some 8 bytes for a fare with no passage. If base money has closed the order and those blocks are pruned, the fare stays `kept_out`, and `status` says so.

A payment by hand, of any kind, keeps no turns: one that is made after the office's refund, or in the 40 blocks before it, is a second one. In base money the office asks about two orders, the batch's and the lowest that is open on the rollup, and not about a twin's.

## Tests

`TestAFareThatThePayeeHasRefundedByAWithdrawalIsNotRefundedAgain` and `TestTheOfficeRefundsOnlyIfThePayeesOrderWentElsewhere`.
