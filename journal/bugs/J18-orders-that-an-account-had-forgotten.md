# J18: good tickets were `spent`, and unpaid bills `wrong_layer`

**Found by** reasoning, in decisions [124](../decisions/124-what-a-wallet-signs.md) and [129](../decisions/129-one-bill-on-two-layers.md), and then shown on real processes.

**How it showed.** After the key's other devices had filled its window, every ticket of a wallet was `spent` for twelve hours. After ten transfers, an earlier bill could not be paid on the rollup.

**Cause.** A window closes the orders that it forgets. A ticket hears no verdict, so the wallet counted on among them. And a closed order on the other layer was taken as perhaps paid.

**Fix.** Before it counts on for a ticket or a forced request, the command line asks the node that has just answered it, and draws if the order is closed. A base node knows that 40 blocks late, so for a ticket the operator is asked too. It audits a bill that is closed on the other layer ([decision 375](../decisions/375-where-the-other-layer-is-asked.md)).

**Cost.** Two more calls for each ticket that is signed with a network, and a second's wait while the operator is down.

**What is left.** With no network nothing can tell the wallet; that is J4. With only a gateway, an order that is said to be closed still holds its payee until `--new`, since the operator could otherwise have a purchase paid twice.

**Tests.** `TestATicketDoesNotTakeAnOrderThatOtherDevicesHaveCrowdedOut`, `TestATicketDoesNotTakeAnOrderThatHasJustBeenCrowdedOut` and `TestABillThatTheOtherLayerHasOnlyForgottenIsPaid`.

**In TypeScript** the same audit frees a bill, within a phone's bounds ([decision 405](../decisions/405-how-a-page-finds-a-transfer.md)). A ticket is signed with no network, so `tend` asks instead, every eight blocks.
The tests that name it are in `web/test/sending.test.ts` and `layers.test.ts`.
