# 502: Where does a refund name its sale?

**This still holds.**

A refund was an ordinary payment whose order was derived from its sale's ID. Only the sale showed that it was one, so a follower that had pruned the sale called it a payment ([N1121](../bugs/N1121-a-late-refund-of-a-pruned-sale-is-called-a-payment.md)).

| | Cost |
| --- | --- |
| A kind of its own, and nothing more | It says that it is a refund. Which sale's is still a guess from 28 bits |
| The sale's ID, in 32 more bytes | Requests and queue entries would have two sizes. Gateways, the sequencer's log, the archive's index and the hashing of many IDs at once all count on one, and saved exit pages read the queue in steps of 163 bytes |
| 32 more bits of the ID, in place of half of the expiry | It is still no name that a person or a follower can look up |
| **The sale's order, in place of half of the amount and half of the expiry** | A refund is below 42,949,672.96, and expires by block 2^32, which no order reaches |

The payer is the refund's `to`, and an order is charged to a key at most once (P12), so the two name exactly one payment. It is also the reference that people have.

No rule reads the sale. To check it would take a record of every payment for ever, which P10 forbids. The refund's own order still keeps it from being paid twice.
A request in memory grew from 160 bytes to 168.
