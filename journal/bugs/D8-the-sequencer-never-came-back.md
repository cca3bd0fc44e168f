# D8: the sequencer might never come back from a long outage

## How it showed

The review of c93af6f found it.

After an outage in which fallbacks made many entries final, a rebase began again from the same old checkpoint at every round, or failed at every round if the checkpoint was older than the last batch.
Anyone can keep a base node's checkpoint old, by downloading two slowly. A sequencer that had diverged read every block of the outage, and a round ended before it was through.
A new leader that took a block in the middle of a reorg for the tip rebased for nothing.

## Cause

The rebase took it that a checkpoint is recent, and its two searches walked down the chain a block at a time. A block of a later fork counted as a later tip, however low it was.

## Fix

An unfinished rebase goes back to a checkpoint only if that is further than it has come, and asks for one at most every 64 blocks. A rebase does without a checkpoint that is older than the batch which it keeps.
Both searches cross blocks that hold no batch by headers, in strides that double. A block below the last tip that the machine acted on is never taken for a tip.

## Cost

Without a checkpoint the entries of the outage are processed one by one, which takes longer, and holds them in memory until a batch is final.

## Tests

`TestAnOldCheckpointDoesNotKeepTheSequencerFromComingBack`, `TestACheckpointFromBeforeTheLastBatchDoesNotKeepTheSequencerFromComingBack`,
`TestADivergedSequencerComesBackFromAnOutageOfAnyLength` and `TestABlockInTheMiddleOfAReorgCausesNoRebase`, in `internal/sequencer`.
