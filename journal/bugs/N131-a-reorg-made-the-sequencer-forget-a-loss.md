# N131: a reorg made the sequencer forget a loss that it had been shown

## How it showed

An internal review of the fix of B10 found that a reorg can hide a loss of the disks. Reading the code for that showed a case in which the sequencer had seen the proof.
In a test it started from a backup, saw a header that named a batch which it never held, and could not read the blocks. A reorg dropped those batches, and it then said `not_found` of a fare that it had confirmed.

## Cause

A loss was recorded only when a batch or a checkpoint was adopted, which comes after several reads of the base chain.

## Fix

The leader replicates such a header before it reads anything, and the machine records the loss from that. If the reorg comes before any leader sees such a header, base nodes name the last batch of the fork that it ended, which does as well: see B10.

## Cost

One more small command in a rebase after a loss.

## Tests

`TestALossThatOneHeaderHasShownIsNotForgotten` and `TestALossThatOnlyAnEndedForkShowsIsFenced` in `internal/sequencer`.
