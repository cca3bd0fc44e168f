# 109: Where does a follower keep a receipt's order?

**This has been replaced.** The history has another format, which holds the order ([197](197-what-a-follower-keeps-of-a-payment.md)).

## The problem

A till and a wallet both look for an order in the history, and a follower's record had no nonce. The log is one file of 165-byte slots, found by arithmetic and linked by their numbers.
It also holds the blocks that reorgs orphaned, which no base node can give again, so it cannot just be thrown away.

## Options

The sizes are arithmetic, at 30,000 payments a second. Only the last was built.

| | More disk a day | To upgrade | Else |
| --- | --- | --- | --- |
| Slots of 173 bytes | 20.7 GB | Rewrite the log, 428 GB for each day of it | The follower is out meanwhile |
| A file of nonces beside the log | 20.7 GB, and 10.4 more for checksums | Nothing | A second read for each receipt, and two files that a crash can leave at odds |
| **A second layout of the same slot, marked by a flag** | none | Nothing | Two layouts of its last 44 bytes |

The 8 bytes were there. A record has a burn's index or a payee's link, and never both, which gives 6. The height of a queue entry is within 2^32 of its record's, which gives 2.

Only a try gets the new layout, and no nonce is a try before orders are on. So a follower writes the old bytes until its chain has an appointment, and marks its directory just before that block.
The mark stays if a reorg drops the appointment, since the orphans stay in the log. On a chain of 140 blocks with no appointment and one such nonce, the log and the checkpoint had the same SHA-256 as those of `a67a205`.

## Which run is the status?

One ID can run many times. The status was the run that took effect, or else the latest in the queue, or else the first failure. With declines on the chain, that hid the verdict:
a try that had failed for good went back to `observed` when somebody forced a copy, and then said `declined` in place of its reason.

A run that uses its try is now ranked with one that takes effect. A fork has at most one of either, so the search stays bounded however often an operator posts the bytes, and a follower that is behind can answer for a final one.
A decline is in the sender's history only, so nobody can fill a vendor's for nothing. Both parties' streams tell of it, with an amount of 0.

## What failed

`declined` was first missing from the follower's list of codes, and came back as `outcome_unknown`. All three random histories with orders found that in their first run.

`promisecheck` then reported 276 of 2,347 receipts with the order of "another payment". They were deposits, which have orders too, and its model gave them none.
