# N1154: a full disk gave a second passage

## How it showed

An internal review of the gate's fixes found it on real processes. In 3 fills of 12, the last code that had opened did so again after the restart.

## Cause

The decision to open fitted on the disk, and the passage did not.

## Fix

A gate takes 1 KiB beyond its journal before it opens, and the passage goes there. That is `fallocate`, or else zeros. It costs one more call for each opening, and no sync. A file system that copies on write may still have no room.

At first the journal wrote the zeros itself, and the offline drill's disk was changed to take them. A second review found that less strict: the drill cuts the power in a tap's first six steps, and the passage's sync had become the seventh.
The file now takes the room, and the drill's disk, which cannot fill, is as it was.

## Tests

`TestADiskThatFillsGivesNoSecondPassage` and `TestARealFileTakesTheRoomThatItReserves`.
