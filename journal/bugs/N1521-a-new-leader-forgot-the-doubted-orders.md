# N1521: a new leader forgot which orders had been doubted

**Found by** an internal review of the fix of [N1360](N1360-a-doubted-ticket-rides-at-risk-after-lost-disks.md).

**How it showed.** Just after lost disks, a ticket opened one gate at risk. The leader changed before that gate had collected it, and it opened a second.

**Cause.** A replica noted a doubted order only as it answered a gateway.

**Fix.** Those taps are in the log, so every replica now notes them as it applies it. The machine's state and the formats are unchanged. [N1522](N1522-a-doubted-order-can-open-a-second-gate.md) is what is left.

**Cost.** After a loss, standbys too keep up to two million orders.

**Test.** `TestANewLeaderKnowsWhichOrdersItsPredecessorDoubted`.
