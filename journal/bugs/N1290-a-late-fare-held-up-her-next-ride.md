# N1290: a late fare held up her next ride

## How it showed

An internal review saw it by reading, and a test showed it on the sequencer's machine. A rider had a full window, and an offline gate collected a fare from her oldest gap. An hour later her next ride was told `busy`.

## Cause

The late fare made that gap live again. Since the fix of [S6](S6-an-outage-voids-a-busy-senders-fares.md), a pause in her taps counts for only 10 s of a gap's minute.

## Fix

A gap that has aged, and that a payment revives, is kept for a minute by the base height.

## Cost

An outage can use up that second minute, as it could any before S6. The first minute of a gap is as before.

## Test

`TestALateFareMakesNoLaterRideWait`.
