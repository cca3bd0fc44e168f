# G6: funded fares were not collected

## How it showed

An internal review of the gate found it on real processes. Thirty covered fares behind 750 uncovered ones were never sent.

## Cause

A gate always took the fares that expire first. By the time it had looked at 640, the first were due again.

## Fix

After those at their last chance come the fares that have had no turn, and then those that have waited longest. A turn is paced by what it sent, down to a quarter, so such a gate asks for balances up to four times as often. A hold ends if the gate's count of blocks falls back.

## Tests

`TestUncoveredFaresKeepNoOthersBack`.
