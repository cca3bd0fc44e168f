# N1603: a slow report vouched for taps that it did not have

Narrowed. An internal review of the office suspected it by reading, and the office's test world showed it. It has not been shown on real processes.

## How it showed

A rider was charged and kept out. Ten blocks before her ticket expired another gate began a report, and then opened for her. The report arrived after the expiry, and that gate was then cut off. The office refunded her ride at once, where it waits a day for a silent gate.

## Cause

A report has what its gate had done when it began. The books dated it by the block at which its last piece arrived.

## Fix

They date it back by the time since the gate began it, by at most 900 blocks. With no such bound, a clock that is wrong by a day would have a working gate given up as silent. A wrong clock now holds up refunds by up to those 900 blocks.

## What is left

The old mistake remains for as long as the gate's clock is ahead of the office's, or as the report takes beyond 900 blocks. To close that, an upload must carry the last height that its gate had heard of, which changes the protocol and the stored log. That was not built.
Nor was dating each report by the arrival of the one before. That needs no clock, but a quiet gate reports every 150 blocks, so ordinary refunds would often miss the office's first turn.

## Tests

`TestASlowReportVouchesForNothingAfterItBegan`, and `TestAGateWhoseClockIsFarBehindIsHeard` for the bound. `TestASlowReportVouchesForNothingAfterItBeganByAFastClock` is marked.
