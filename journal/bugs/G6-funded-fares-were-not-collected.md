# G6: funded fares were not collected

## How it showed

An internal review of the gate found it on real processes. Thirty covered fares behind 750 uncovered ones were never sent.

## Cause

A gate always took the fares that expire first. By the time it had looked at 640, the first were due again.

## Fix

After those at their last chance come the fares that have had no turn, and then those that have waited longest. A turn is paced by what it sent, down to a quarter, so such a gate asks for balances up to four times as often. A hold ends if the gate's count of blocks falls back.

## The office's part

With no follower the office forced nothing, since every errand followed a lookup. A first attempt collected once the lookup had failed. It passed its unit test and not the review's case, probably since a lookup waits 30 s, and there the fares had 18 s left.
Now a duty of its own saves the fares whose review is overdue, for whatever reason. It may send fares that are paid, which base nodes decline to queue. `TestFaresAreForcedWithNoFollower` shows it.

## Tests

`TestUncoveredFaresKeepNoOthersBack`.
