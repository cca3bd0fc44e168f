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

Two cases went unnoticed after that first fix.

- **The lost blocks held no final batch,** and the new ones had queued at least as many entries. Each replica now also compares the hash of the entries that it has processed
  with the header of its clock's block, at every block. After a start it confirms and answers nothing until that has matched once, so that no tap rests on a deposit which is gone.
- **A follower was killed,** and its checkpoint was from before the lost blocks. It now writes each block's height and hash to a file named `final`, before it calls that block final.
  After a start it asks for that header before it follows or serves. If no base node has it within 10 s, it goes on, and compares the two when its replay gets there.

## What is not covered

A follower whose whole directory is put back from an earlier copy knows no more than a new one, and follows the chain as it is. The file is synced in the background,
so a power cut can take back its last second or so. A replica whose lost blocks changed neither its batches nor its entries has lost nothing, and goes on.

## Cost

The gates are shut from step 3 to step 5 of a regrouping. Each replica looks at its machine once more for each block, and fetches one header if entries are waiting.
A replica that has just started accepts taps up to 100 ms and one such call later. A follower writes 44 bytes for each block, and syncs them at most once a second. A directory without that file is read as before.

## Tests

`TestRunbookARegroupingThatLosesFinalBlocks`, `TestRunbookAVouchThatLosesFinalBlocks`, `TestRunbookARegroupingBesideRetiredMachinesKeepsEveryPayment`,
`TestReplicasSayThatFinalBlocksAreLostThoughTheyHeldNoBatch` and `TestAKilledFollowerWithAnEarlierCheckpointSaysThatFinalBlocksAreLost` on real processes.
The last used to put back a copy of the whole directory, which no follower could tell from one that never saw the blocks. It now puts back the checkpoint, which is what a kill leaves old.

`TestEachKindOfLossIsNoticed`, `TestAReplicaNoticesThatItsFinalEntriesWereReplaced`, `TestNoReorgMakesTheQueueLookLost` and `TestTheFinalMarkStaysUntilItHasBeenCompared`.
