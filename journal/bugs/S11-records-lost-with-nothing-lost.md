# S11: `records_lost` with nothing lost

## How it showed

An internal review of a cluster's record saw it after a thief's batch, and with two disks of three spoilt. It also saw followers trail without saying so.

## Cause

A batch that the sequencer never held looks the same whether a thief or its own lost disks sealed it.

## What is left

No fix has been tried. Only the thief's case has a test.

## Tests

`TestAThiefsBatchIsNotTakenForLostRecords`, marked.
