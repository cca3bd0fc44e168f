# N1317: a gate that ran briefly tried the same thirty fares each time

## How it showed

An internal review of the gate found it on real processes. After 20 runs, a funded fare behind 30 uncovered ones was still unsettled.

## Cause

Whose turn it was did not outlive a run (G6).

## Fix

The replay of `Held` records orders the turns.

## Tests

`TestAGateThatRunsBrieflySettlesAFareBehindManyThatAreUncovered`.
