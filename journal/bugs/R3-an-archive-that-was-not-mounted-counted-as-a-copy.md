# R3: an archive that was not mounted counted as a copy

## How it showed

An internal review of the archives restarted a node whose second archive was not mounted. The node filled the bare mount point, read it back, and deleted its own blocks. The next mount hid that copy.

## Cause

Only device numbers were compared. If the node's data has a volume of its own, the system's disk differs from that and from the other archive.

## Fix

- A node leaves a mark in each directory when it first starts with `--keep`. It looks for the marks before it writes, and again before it deletes.
- Later, a directory with no mark is taken only if it holds the first segment that the node moved, as an archive of `8ffac259` does, or a file `new-archive`.
- On a production chain no archive may be on the root file system. That covers a volume that is absent at the very first start.

The marks alone were not enough. An internal review restarted a node before its first prune with no volume mounted, and it took that for a first use. So the node also notes in its own directory that it has left its marks. An emptied or restored node lacks that note, and relies on the mark in another archive.

## What it costs

An administrator who adds or replaces a directory runs `touch new-archive` in it. Nothing else can tell an empty disk from an absent one.
At a node's very first start, a bare mount point that is on neither the root file system nor the node's passes for an empty archive. Once the volume is mounted, `status` names it as failing.
Two archives on one server or at one provider (J9) still cannot be told from independent ones by anything that a node can see.

## Tests

`TestTheFolderOfAVolumeThatIsNotMountedIsNoCopy`, `TestAnEmptyDirectoryIsFilledOnceItIsCalledNew`, `TestTheOnlyDirectoryIsMissedBeforeAnythingHasMoved` and `TestAFolderOfTheSystemsDiskIsNoArchive`.
