# N1316: a clock that was ahead emptied a gate

## How it showed

An internal review of the gate found it on real processes. A gate started two days ahead, for three seconds. A used ticket then opened it again, and a restore of the office lost its taps.

## Cause

It forgot tickets, and deleted its journal, by the clock alone.

## Fix

Both also wait for a height that it has heard from the office or the operator.

## Cost

A gate keeps its journal for as long as the chain stands still.

## Tests

`TestAClockThatWasAheadCostsAGateNothing`.
