# G8: a stolen gate stayed enrolled

## How it showed

Internal reviews of the office and of users' files found it on real processes. `gates.csv` did not count after one failed read, as a spreadsheet saves it, or once deleted. A gate named `#2` was left out in silence.

## Cause

The file had a parser of its own, and was noted as read before it was.

## Fix

It is read by `internal/sheet`, and again until that works. No file means no gates. `#2,ADDRESS` could mean two things, and is refused. A list that does not count makes the office not ready.

## Tests

`enrolment_test.go`.
