# N1270: the TypeScript client sent bills that were paid on the other layer

**Found by** trying the rows of N1245 on it.

**How it showed.** A plain payment got no answer, or was refused, and another device paid its order in base money. A poll, her next payment, "Try again", "Send again" and the queue each paid it again.
A bill's transfer that a reorg took was put back whenever no node could say whether the rollup had paid it.

**Cause.** Callers checked the other layer, and some did not. The check passed over orders that the wallet drew, and took "cannot tell" for "no".

**Fix.** `Purchases.release` gives a stored request's bytes for each sending, and makes the check. A bill waits until a node shows it unpaid, or she says so.
An order that she drew stops only if a node shows it taken, so that her money moves with nodes down.

**Cost.** Two or more calls for each sending but the first of her own new order, and up to 15 s if nodes hang. A bill is checked twice at first: before it is signed, and as it is sent.

**The other rows,** by reading. There is no payout here, and rows 8 and 11 are the sequencer's. A declined transfer is looked for until it expires, and keeps its bill off the rollup meanwhile (row 7).
A refund's repeat gets the same order until a base node has run the first (row 9).

**Test.** `web/test/sending.test.ts`.
