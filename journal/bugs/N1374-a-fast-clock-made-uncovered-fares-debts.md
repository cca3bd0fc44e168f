# N1374: a fast clock made uncovered fares debts

## How it showed

It was a lead that had only been read. On real processes, a gate was started with its clock a day of blocks ahead. A rider whose fare waited for a top-up was `owing` within 20 s.

## Cause

An uncovered fare is sent in its last hour, and the gate judged that by a height that it had counted.

## Fix

It first asks the operator for the height, and goes by the lower. So does the office.

## Tests

`TestAClockThatIsAheadKillsNoUncoveredFare`.
