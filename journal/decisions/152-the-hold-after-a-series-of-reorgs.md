# 152: Can the hold after a series of reorgs be cut to 30 s?

**This has been replaced.** Only contested taps wait ([514](514-which-taps-wait-after-an-outage.md)).

## The problem

Once reorgs have made its batches stale, the sequencer rebases and confirms nothing for up to 40 blocks, which is 80 s ([N112](../bugs/N112-a-series-of-reorgs-stops-taps-for-80-s.md)). The target was 30 s.

## What was tried

- **A hold of 14 blocks.** In 27 of 180 random histories a single reorg then undid a confirmed tap.
- **Showing that the hold is needed** (ace71c9c). Alice forces all her money to Carol, and pays the same money to Bob at a gate. After the rebase Carol has it, and Bob has it again if one more reorg mines the abandoned batches.
  The test lets Carol spend it 0, 15, 16, 34, 35 and 40 blocks after the rebase, past the hold where that turns her away, and then makes the worst reorg.
  Each tap that the sequencer held would have been dropped, and each that it took was paid.

## The answer

No. For a sequencer that holds all taps or none, the hold is the price of a right answer.

That does not show that every tap must wait. One that succeeds in every order which a reorg could bring about could be confirmed at once. It would take a state for each such order, and was not built:
with the default deadline of 900 blocks, the series has to be very long.
