# B13: `watch` never rechecked an `unverified` event

## How it showed

The review of c93af6f found it.

If no base node answered at the moment when a payment became final, `watch` printed `unverified` and went on. A till that waited for `final` never heard it.
An internal review of the first fix found that a restart still forgot the events that base nodes had no record of.

## Cause

One unanswered question was taken for the event's fate, and the cursor moved past it.

## Fix

`watch` shows the event as `unverified`, with the cursor from before it, and asks again every block. When a base node answers it shows the event as `final`, and only then moves the cursor, so a restart loses nothing.
If base nodes answer but have no record, which may last, the feed goes on, and asks about up to 4,096 such events every 16 blocks. Their positions are in the cursor,
so the next run asks too, and shows what a base node has at each. The line of any further one says that it will not be asked about again.

## Cost

While no base node answers, the feed stands still at its first unverified event. One that is resumed from there repeats the events of that message that were not final.
A cursor grows by 11 bytes for each event that has no record.

## Tests

`TestWatchChecksAnUnverifiedEventAgain`, `TestAWatchSaysFinalOnceItsBaseNodeIsBack` and `TestWatchAsksAgainForWhatNoBaseNodeBoreOut` in `test`.
`TestWatchAsksAgainAfterARestartForWhatNoBaseNodeHadARecordOf` is the case of the restart.
