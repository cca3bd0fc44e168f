# N700 (E9, E10, E13): A passing error reset a store, and callers could cause one

## How it showed

An internal review injected "too many open files" into a base node, which deleted its whole index (E9). With a limit of 256 files, riders' connections halted a node (E10).
With virtiofs's answer to `statfs`, free space was 256 times too large, and so the reserve for exits was not kept (E13).

## Cause and fix

**Any error was taken for damage.** We went through every place where a base node reads a file.

| Where | A passing error used to | Now |
| --- | --- | --- |
| the index, at a start or in a lookup | delete it | fails the start or the call |
| the burn log's tiers and head | empty it | likewise |
| the archive's newest block, and a block that is compared with the group's | count as no block, so that a lost history could be served | stops the node |
| the note of this node's results | be written over, which skipped a check for divergence | fails the start |
| a block's body, the receipts | have it read or fetched again | unchanged: nothing is discarded |

Damage is a wrong checksum, a short file or a missing one. `EIO` is not among them, since a network volume gives it and comes back. A sector that stays unreadable now needs an administrator.

**A node kept a share of its open files, and needed a sum.** It now keeps 168, and a thirty-second each for its peer port and its index. At most 32 reads of the archive are open at once.
A node refuses to start with fewer than 512. From 2,700 files up, callers have as many as before.

**Linux counts a disk in `Frsize`,** and not `Bsize`. One function now does that sum.

## Left as it is

Pebble wants `SkipPoint` pure, and the one that bounds a page of burns counts. Pebble has no other bound on tombstones, and a test holds an upgrade to it.
`ScanInternal`, which shows tombstones by contract, was tried in its place. It panics on the single deletes that stored indexes hold, and by reading it returns no error when a read fails, which would hide burns.
The comparer fails `CheckComparer` only for a feature that is not used, and another would make every index again.

## Tests

`TestAnErrorThatPassesKeepsTheIndex` refuses each read of a start and a lookup in turn. `TestAnErrorThatPassesIsNotDamage`, `TestANodeRefusesToStartWithTooFewOpenFiles` and `TestSpaceIsCountedInFragments` have the rest.
`TestADiskMayFillAtAnyStepOfAStart` was written for a division by zero that was once seen in Pebble on a full disk. It did not show in 300 runs.
