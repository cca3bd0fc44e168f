# 512: How much may the float promise?

**This still holds.**

The rules pay a covered payment from the float while that lasts. The sequencer must decide which payments to cover, and it tells the gate.

| Option | |
| --- | --- |
| Cover every payment to a listed payee, and count the float only while unsure | One block of fares is float enough on most days. But the 105 blocks before the sequencer becomes unsure can all fail, and then `guaranteed` was untrue |
| **Reserve each guarantee until its batch is fixed** | It is true in every order of events. The float must hold about 42 blocks of fares, and payments beyond it are confirmed with no guarantee |

We chose the second, since a confirmation says whether it is guaranteed. At 100,000 fares of 2.75 a second, it takes 23 million. A small float is used up by ordinary traffic, and then none is left for an outage.
The metric of the free float shows that.

Payments *to* the float are reserved too, until they are fixed, because an exit can overtake one. A draw takes only what is free.

## The cap for each payer

An exact sum of each payer's unfixed guarantees needs a second pass over every batch when it is fixed, with a cache miss for each payment. A token bucket would have to be in snapshots, at four bytes an account.
So the cap is for aligned periods of 32 blocks. No batch of the current period is final, so the counts follow from the pending batches, and are simply dropped when it ends.
While the sequencer hears of no block, the period does not end. So one cut costs at most three or four caps for each payer: those of the unfixed blocks before it, and one more.

## Checked

50,000 riders each queued all their money, and tapped twice through a cut and seven reorgs. The float paid all 100,000 fares (`TestEveryGuaranteedFareIsPaidThoughAllRidersQueueTheirMoney`).

A thief of the sequencer's key can take the float. The simulation found another way for one to break a guarantee: if the sequencer must skip to a checkpoint, it cannot see which payment closed an order, and leaves its own out.
