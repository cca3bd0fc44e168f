# R6: one failing archive holds up the others

## How it showed

In internal reviews of the archives, a hung mount stopped every read of moved blocks, and the node's shutdown. An absent archive stopped the repair of the others. `status` said `healthy`.

## Cause

`cold.Directory` has no time limit, and `Thaw` holds the one place for reading meanwhile. `pruner.secure` returns at the first archive that fails, and the scrub calls it after any error. No metric names an archive.

## Fix

- Every call to a directory goes through a watchdog. It gives a call up after 30 s without progress, or when the node stops, and makes no other until that one returns.
- A read that has waited a second for one archive asks the next as well, and the one that answers is asked first from then on. A time limit alone would have cost every reader 30 s.
- Each archive has its own curator, which scrubs and repairs it alone. It repairs only after the archive itself has said that a copy is absent or wrong, and rests after a repair that failed.
- `kestrel_base_archive_failing` names the archive, for `status` and an alert.

The first fix of R3 had made this worse: a node looked for its marks before it told its tables of receipts what had been pruned, so one that restarted beside a hung archive took the hole for damage. An internal review found that. The look is now the curator's.

## What it costs

A hung call keeps one thread until it returns. A slow read may be made at two archives.

## Tests

`TestAnArchiveThatIsAwayHoldsUpNoOthersRepair`, `TestAHungArchiveHoldsUpNoReadAndNoRepair`, `TestAHungDirectoryCostsOneWaitAndNoShutdown` and `TestOnlyTheArchiveThatFailsIsNamed`.
