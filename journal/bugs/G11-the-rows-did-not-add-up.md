# G11: the rows of `books --taps` did not add up

## How it showed

Internal reviews found it on real processes. A rider who was charged as her gate died had no row, and one who tried three times had three refunds. After a gate got a new key its taps counted twice. Where clocks change at midnight an hour was in no day.

## Cause

Only a record that ends a tap had a row, and each took its fare's outcome. A segment was known by its gate's key. The day's end was its start plus one, by the wall clock. By reading, an office's clock that was over an hour slow also hid the first taps of a day.

## Fix

A fare notes its first refusal, whose row has the outcome. With none, the record that it was sent has a row, and counts as a tap. A segment is also known by its name and first record, so a new key goes on where the old one ended. Its name alone would lose the taps of a gate that another maker numbers from 1.

## Cost

Converting books reads their whole log once. Their count of taps rises by those that were cut off.

## Tests

`taps_test.go`, `TestADayOfTapsEndsAtMidnightWhereClocksChangeThen`.
