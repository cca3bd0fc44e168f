# N1354: `status` said `healthy` while a new archive was empty

## How it showed

An internal review of pruning lost one archive, and restarted the node with an empty bucket in its place. `status --check` passed at once, with 0 of 10 segments there.
An administrator who then replaced the other archive too lost those blocks for good. And a bucket that did not exist was `healthy` until the first prune, weeks later.

## Cause

The alarm meant only that the last repair had failed. A segment that was absent and not yet looked for raised nothing.

## Fix

After a start, and whenever the scrub finds damage, a node looks for every segment's file and writes those that are absent. The archive counts as failing until that is done.
The first version read only that a file had a tail, and the review passed half a file through it. The table there must now be sound.
Until anything has been moved, it asks each archive for an absent file every 10 s.

## Cost

One read of 8 KB for each 1,024 moved blocks at a start, during which `status` is `degraded`. Files that vanish under a running node are still found only when the scrub next reads one of them.

## Tests

`TestAnArchiveIsNamedUntilItHasEveryMovedBlock` and `TestABucketThatDoesNotExistIsNamedBeforeTheFirstWrite`.
