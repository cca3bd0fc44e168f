# R6: one failing archive holds up the others

Open. No fix has been tried.

## How it showed

In internal reviews of the archives, a hung mount stopped every read of moved blocks, and the node's shutdown. An absent archive stopped the repair of the others. `status` said `healthy`.

## Cause

`cold.Directory` has no time limit, and `Thaw` holds the one place for reading meanwhile. `pruner.secure` returns at the first archive that fails, and the scrub calls it after any error. No metric names an archive.

## Tests

`TestAnArchiveThatIsAwayHoldsUpNoOthersRepair`, marked, shows the repair.
