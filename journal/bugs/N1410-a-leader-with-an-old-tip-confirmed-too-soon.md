# N1410: a leader with an old tip confirmed ahead of eligible entries

## How it showed

The simulation's seed 292 broke P7, once other changes had shifted its timing. A leader rebased and lost the lead. Its successor confirmed a tap before an entry that had been eligible since that rebase.

## Cause

A leader that has heard of an older tip than the machine has acted on judged by its own tip whether it had caught up. That shows neither what is eligible by now, nor the entries of later blocks.

## Fix

It goes by the height that the machine has seen, and takes the queue to be longer unless its own header covers all that is eligible.

## Cost

Such a leader may confirm nothing until it hears of the base chain.

## Test

`TestALeaderWithAnOldTipAppliesWhatWasEligibleAtTheRebase`.
