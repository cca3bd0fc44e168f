# N1326: a damaged opening at risk loses its order

## How it showed

An internal review of the fix of N1310 found it on real processes. After one flipped bit there were three passages and two charges.

## Cause

In a known outage the opening is the only record with the payment. The passage has just its ID.

## Fix

Each segment is written twice, to two files, with every entry at the same offset. A scan takes from the second whatever the first lacks. Journals of `8ffac259` have only the first, and open as before.

Our first version dropped the last page of the shorter file, and so lost synced records after a power cut. The office's model caught it. A review then found that a copy was passed over if the first file was gone (`TestEitherFileOfASegmentMayBeGone`).

## Cost

A journal takes twice the room and the writes. The copy is synced with the passage, after the barrier has been told, so only a rider who is right behind another waits for it. With 50 ms a sync, a review measured 221 ms for her, against 173.
A damaged file is not rewritten.
Damage to the same entry in both files still loses it.

## Tests

`TestADamagedOpeningAtRiskLetsNoOtherTryOfItsOrderThrough`, and `TestNoDamageToOneFileOfAJournalLosesARecord`, which flips and cuts each file at every byte.
`TestDamageToAJournalCostsOnlyWhatItHits` and `TestAPassageOutlivesDamageToTheRecordsBeforeIt` now damage both files, and demand what they did.
