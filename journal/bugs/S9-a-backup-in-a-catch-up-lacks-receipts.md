# S9: a backup that overlaps a catch-up lacks receipts

## How it showed

An internal review of the base chain took a backup while a node fetched old receipts. The restored node was ready, and answered `unavailable` for them until a read had found the hole.

## Cause

The second pass copies only the end of a table of receipts, though `Fill` writes into its middle. It copies the note of gaps again, so the backup has the old hole and a note that denies it.

## Fix

Last of all, the backup checks every record of its copy, takes from the original each that it lacks, and notes the rest as gaps. That also covers receipts that were repaired meanwhile, which copying only the noted gaps would miss.

A log of burns that was damaged when the backup began is copied with its damage, as a power cut would leave it. The restored node finds that by its hashes.

## What it costs

The backup reads its copy of the receipts once more.

## Tests

`TestABackupHasTheReceiptsThatWereFetchedBetweenItsPasses`.
