# N1361: empty books leave out an old gate's taps at an earlier fare

## How it showed

An internal review found it on real processes, with a gate of `8ffac259`. The fare changed, and then the office lost its disk. The two taps at the earlier fare stayed `foreign`, and a rider whose exit was final rode at risk. With a new gate neither happened.

## Cause

Empty books learn of earlier fares from the agency's files that gates show, and an old gate shows none. Nor does it show its edition of the standing, so `mayReplace` gives it no new one, by our reading for 90 s.

## Fix

Open. None was tried.

## Tests

`TestEmptyBooksCountAnOldGatesTapsAtAnEarlierFare` is marked. It imitates an old gate's uploads. No test shows the wait for the standing.
