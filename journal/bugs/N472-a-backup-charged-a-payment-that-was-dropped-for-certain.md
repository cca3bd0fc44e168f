# N472: a sequencer backup charged a payment that had been dropped for certain

## How it showed

An internal review found it, with real processes. A fare was confirmed, the sequencer crashed before posting it, and its directories were copied. The rider exited, and the rebase dropped the fare, in the end for certain.
She topped up and paid anew, with the next nonce. Then the disks were lost, and the copies put back, as the runbook allows. The dropped fare became final, though nobody had presented it again (promise 17).

## Cause

A rebase ran all that it had abandoned again, on the state of the day. Taps that are older than a loss were doubted (B10), but what a backup held unposted was not.

## Fix

A drop is certain only once the first batch of its rebase is final. So a `Rewind` now names the tip's last final batch, and the machine looks for either sign that lost disks can have got so far:

- It never held that batch.
- It knows of a loss, and is in the middle of a rerun whose first batch is final. The disks were then copied during that rerun.

With either, it marks all that it has abandoned so far, and executes none of that. A request whose nonce is used is answered as before. Any other is `records_lost`, as with empty disks, since the
machine cannot tell whether it was dropped. Its attempt is kept, so if its payee collects it, only that gate opens. Batches that the same rebase adopts later are not marked, and survive a reorg.

To doubt after every known loss would be simpler. But a batch that is posted with a stolen key counts as one, and the fares that a thief keeps out would be given up at his first batch (C16).

## Cost

A backup no longer saves its unposted payments once a batch that it lacks is final. P7 allows that, and their payees can collect them. One that would have failed again is now `records_lost`, where it was `dropped`.

One history with no lost disk pays too: a thief posts with the sequencer's key, and the sequencer does not rebase until that batch is final, 64 blocks later. The disks and the chain are then those of a backup
that has been put back, so no rule can run the payments again in the one case and not in the other. That is [N476](N476-a-thiefs-final-batch-looks-like-a-backup.md). Reorgs, outages, failovers and the machine's own abandoned batches show neither sign.

A `Rewind` has one more field, and a snapshot one more byte for each abandoned batch, within format 6.

## What is left

A backup from the middle of a rerun shows no loss if no block has held a batch that it lacks. That is B10.

## Tests

In `internal/sequencer`, these fail without the fix: `TestABackupChargesNothingThatWasDroppedForCertain`, which crashes after each command, `TestABackupChargesNoCertainDropWhenTheCheckpointIsOld`,
`TestABackupFromTheMiddleOfARerunChargesNoCertainDrop` and `TestAReorgDuringARestoreLosesNoPostedPayment`.
`TestARecentBackupStillSavesWhatItHasNotPosted` and `TestAnAbandonedBatchThatIsFinalLosesNoConfirmation` show what is not given up.
With real processes the rider's final balance was 4.50, from three copies or from one, and is now 7.25.
