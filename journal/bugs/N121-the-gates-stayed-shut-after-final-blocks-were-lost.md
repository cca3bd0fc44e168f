# N121: After the base chain went on from a stale survivor, the gates stayed shut and nothing said why

## How it showed

An internal review of the fix for [D4](D4-the-way-out-of-a-wait-for-a-dead-member-misled.md) regrouped from a survivor that lacked 150 blocks. The sequencer then said `catching up with the base chain` for ever.
Followers halted, and the runbook blamed their machines. A vouch for a stale survivor did the same.

## Cause

Their disks held as final what had never happened now. The sequencer did not check for that, and only the procedure for a backup said to empty them.

## Fix

The blocks cannot be brought back. Every replica now compares each tip with what its machine relies on: the final batch, and the queue as far as it has read it.
If something is missing it asks for a fresh tip, and if that lacks it too, halts with `the base chain has lost final blocks`. A follower says the same when its final block is gone.
The runbook has the steps that open the gates again. They apply only after such a halt, since with fewer than 64 blocks missing the old directories save every payment.

The procedure for a regrouping also stops the replicas and followers now. A running node does not know of a retirement, and could follow retired machines that came back.

## What is not covered

If the lost blocks held no final batch, and the new ones have queued at least as many entries by the time a replica looks, it is left to the audit to find that they differ.
A follower that was killed, and whose checkpoint is from before the lost blocks, follows the new chain from there without a word.
N121 stays open for these two. `TestAKilledFollowerWithAnEarlierCheckpointSaysThatFinalBlocksAreLost` shows the follower's case, and is expected to fail. The other has no test.

## Cost

The gates are shut from step 3 to step 5 of a regrouping. Each replica looks at its machine once more for each block. No format changed.

## Tests

`TestRunbookARegroupingThatLosesFinalBlocks`, `TestRunbookAVouchThatLosesFinalBlocks` and `TestRunbookARegroupingBesideRetiredMachinesKeepsEveryPayment` on real processes, and `TestEachKindOfLossIsNoticed`.
