# N1230: `records_lost` from a leader that lost nothing

This bug is open.

## How it showed

An internal review found that `promisecheck` excused it ([Q3](Q3-tests-and-checks-were-eased.md)). Without the excuse, `-faults two-disks -rate 200 -duration 70s` breaks row 32 in 4,053 of 7,885 checks, and no other row.

## Cause

Two replicas come back on old or empty disks. The third cannot know that they elected nobody and confirmed nothing without it, so it records a loss.
`GetConfirmation` has only an ID, which does not tell when a request was signed. So every ID that the sequencer does not hold gets `records_lost`.

## Fix

None was tried. A plain `not_found` could be false. A leader that never lost its lease might prove that there was no other, and a question that carried the request could be answered by its date.

## Test

`TestALeaderThatKeptItsDiskBreaksNoPromise`, in `lab/promisecheck`, is expected to fail.
