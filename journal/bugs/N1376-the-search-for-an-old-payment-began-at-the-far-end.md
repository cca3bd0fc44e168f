# N1376: the search for an old payment began at the far end

## How it showed

An internal check of the promises saw collects of final payments get `outcome_unknown` while followers were down. With only the follower down, one that was 500 blocks old took us 1.5 s, so one of a day would take minutes.

## Cause

A gateway read the blocks newest first, though most payments run within a few hundred blocks of the first that could hold them.

## Fix

It reads from both ends in turn. The same collects took 0.2 s. One that ran long after it was signed, or in full blocks, can still outlast a tap, and a later copy gets the answer. Nobody can tell of blocks that base nodes have pruned.

## Tests

`TestAnOldPaymentIsFoundNearWhereItWasSigned`.
