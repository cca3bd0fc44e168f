# N1154: a full disk gave a second passage

## How it showed

An internal review of the gate's fixes found it on real processes. In 3 fills of 12, the last code that had opened did so again after the restart.

## Cause

The decision to open fitted on the disk, and the passage did not.

## Fix

A gate writes 1 KiB of zeros beyond its journal before it opens, and the passage goes there. It costs one more write for each opening, and no sync. A file system that copies on write may still have no room.

## Tests

`TestADiskThatFillsGivesNoSecondPassage`. The offline drill's disk took only appends, and the drill hung until it took this too. Its checks are unchanged.
