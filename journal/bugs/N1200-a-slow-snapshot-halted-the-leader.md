# N1200: a slow snapshot and a reorg halted a sound leader

## How it showed

An internal review of the operator's tools sent a base node its snapshot at 100 KB/s, with `--keep` and one reorg meanwhile. The leader ended with "corrupt data on disk". On a real chain the transfer would have to last over a day.

## Cause

A snapshot names recent blocks, and they are read as it is sent. A later snapshot let go of them, and the pruner deleted the orphaned ones. The read took their absence for damage.

## Fix

`wal.Store.ReadSnapshot` says `ErrPruned` for a loss, if the snapshot itself has gone by then. That fails only the transfer, and the peer is sent the newer snapshot.

## Tests

`TestWhatOnlyAPrunedSnapshotNamesIsNotDamaged`.
