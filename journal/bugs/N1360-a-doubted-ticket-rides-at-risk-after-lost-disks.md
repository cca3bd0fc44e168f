# N1360: a doubted ticket rides at risk for 296 blocks after lost disks

## How it showed

It is what the fix of [G3](G3-a-ticket-dated-ahead-opened-every-gate.md) left. On real processes the sequencer lost its disks and confirmed payments again, and one ticket opened two gates at risk.

Our first test showed a ticket whose payment was final. That one is kept out.

## Cause

Wallets date a ride 256 blocks back, so for 296 blocks the sequencer doubts every ride. The gateway then does not blame the ticket, and gates act as in an outage.

## Fix

The leader remembers the first attempt that it doubts of each order. It tells the gateway of any other, and of a ticket whose order is used, and the gate then stays shut. So a fresh ticket still rides at risk, at one gate.

Staying shut for all would keep every rider out ([336](../decisions/336-when-is-no-verdict-an-outage.md)). Executing the first attempt could charge one that the lost disks had declined. So nothing is executed, and the machine's state is unchanged.

A review got round that with a decoy: a fresh ticket's doubt began an outage at the gate, which then did not ask about the next. That answer now has a detail of its own, and begins none.

## Cost

In those ten minutes each rider waits out the gate's patience. A replica keeps up to two million orders, and only after a loss. [N1521](N1521-a-new-leader-forgot-the-doubted-orders.md) and [N1522](N1522-a-doubted-order-can-open-a-second-gate.md) are what it left.
A ticket that had its passage just before the loss, and was never posted, gets one more: nothing that outlived the disks shows it.

## Tests

`TestOnlyOneAttemptOfADoubtedOrderCountsAsANewFare`, and with real processes `TestATicketOpensOnlyOneGateJustAfterLostDisks`.
