# N1602: the runbook emptied the office's books

An internal review of the runbook found it by reading. With only a base node's backup left, it said to empty every `data/`. Nothing can rebuild the office's, beyond the gates' last 25 hours.

## Cause

That paragraph took every node for one that rebuilds from the base chain.

## Fix

It has each directory moved aside, and the office given a backup from before the base node's, as after any loss of final blocks.

## Test

None: only the text has changed.
