# N314: after a flood, a declined tap's copy is declined for another reason

This is open. The promise check found it.

## How it showed

One account had 262,144 attempts declined. Each of 40 late copies of taps that had been told `unknown_account` was told `too_old` once its account had opened, which breaks promises 24 and 28.
Nobody was charged, and each rider's next fare was confirmed.

## Cause

B11's fix keeps only a trace of a decline that a flood has pushed out, and a trace has no reason.

## Fix

None has been tried. A trace could note a reason, but bounded memory cannot keep every one. The tests of B11 expect `too_old` here, and would have to follow.

## Tests

`TestALateCopyKeepsItsReasonThroughAFlood`, in `internal/sequencer`, is expected to fail.
