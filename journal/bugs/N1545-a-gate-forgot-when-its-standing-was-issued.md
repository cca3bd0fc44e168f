# N1545: a gate forgot when its standing was issued

## How it showed

In an internal review a gate took a bar during a restore's wait, and was switched off. When it came back after the wait, the office began another, and nobody gained standing while a second gate was silent.

## Cause

A gate that wrote its standing afresh for a bar, or with a note of the height, left out the office's serial and time. After a restart it could not say when its edition was issued, which counts as a loss.

## Fix

The whole standing is written with the office's last serial, time and height. The gate's own height follows in a second frame, of a kind that the file already had.

A file that was rewritten before this fix lacks the time until the office's next update.

## Test

`TestARewrittenStandingKeepsWhenItWasIssued`.
