# N1600: no gate reached a replaced office, which was called healthy

An internal review of the operator's tools replaced the office at a new address, by the runbook. The gate went on calling the old address, a rider who had exited rode at risk, and `status --check` ended with 0.

## Cause

A gate knows only the address in its file, and the runbook had no steps for an office. Nor did it say that the books' directory bears the node's number. `Fault` heeded silent gates only if the books had gone back.

## Fix

The runbook has the steps. The office is not ready if no enrolled gate has called within 90 s of its start, or none of several has for 1,800 blocks.

The 20 blocks for which a start waits for gates would be too few: a gate may spend a minute on a call to the run before. An agency's only gate, if it is off from the office's start on, cannot be told from one that has the wrong address, and is reported.
So is an agency whose gates are all off for an hour. Neither stops any duty.

## Test

`TestAnOfficeThatNoGateReachesIsNotHealthy`. The steps were followed by hand on real processes.
