# G7: a stranger filled the office's memory

## How it showed

An internal review of the office began 4,096 uploads on 32 connections and held back their last bytes. It took 2.3 GiB.

## Cause

A body was read whole before its sender was known, with no shared bound. By reading, slow readers could likewise each hold another edition of the whole standing.

## Fix

Bodies share a fair quota of 128 MiB. A large standing is signed whole once in six rounds, and must be read at 8 kbit/s.

## Cost

A gate that needs the whole standing may get one that is a minute old, until its next round.

## Tests

`TestUnfinishedUploadsShareAQuota`, `TestSlowReadersShareALargeStanding`. `TestAGatePageBoundsWhatCallersMakeItHold` has the bounds of `gate --listen`: 128 connections, and heads of 16 KiB.
