# N476: a thief's final batch makes sound disks look like a backup

## How it showed

The fix of [N472](N472-a-backup-charged-a-payment-that-was-dropped-for-certain.md) brought it, and a tester in an internal review showed it on real processes. The sequencer crashed with a fare unposted, and somebody else posted with its key.
It came back after that batch was final. The fare was `records_lost`, in 2 runs of 2, and was not charged until its payee collected it. Before that fix it became final. P7 has no such exception.

## Cause

The disks lack a batch that is final and has their own signature. That is just what a backup sees, whose lost successor may have called the fare dropped for certain.

## Fix

None is possible while the two histories look the same. The fix stays: it takes a stolen key and an outage to lose a fare that can be collected again, where a restore by the runbook charged a rider twice.

## Cost

None, as nothing has changed.

## Tests

`TestAFareOutlivesAThiefWhoPostsWhileTheSequencerIsAway`, in `internal/sequencer`, was expected to fail.

## Ended for orders

The two histories still look the same, but that no longer matters. A dropped try is posted, so if lost disks had called it dropped for certain, the chain refuses it
([decision 111](../decisions/111-declines-and-drops-on-the-chain.md)). A rebase therefore runs every confirmed try again. The test passes, and differs only in that its fare is an order.
`TestABackupChargesNoTryThatWasDroppedForCertain` holds the other history. A request with a plain nonce was `records_lost` as before, until [S11](S11-records-lost-with-nothing-lost.md).
