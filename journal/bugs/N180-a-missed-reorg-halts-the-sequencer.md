# N180: after a vouch for a survivor that missed a reorg, the sequencer confirmed for 64 blocks and then halted

## How it showed

An internal review of the fix for [N121](N121-the-gates-stayed-shut-after-final-blocks-were-lost.md) vouched for a survivor that lacked ten blocks, among them a reorg of one block.
The runbook says that nothing final is lost then, and that the sequencer posts its payments again. It went on confirming for 64 blocks, and then every replica halted with `the base chain has lost final blocks`.
The runbook's remedy, which is to empty them, lost all 49 payments that had been confirmed, 48 of them after the vouch. With no reorg among the lost blocks, all became final.

## Cause

Tips were ordered by their count of forks, and then by height. The machine had seen a later fork than the chain now had, so `SyncStatus` was `Ahead` for every tip.
A leader that is ahead accepts taps, and seals no batch for a new block. `missingFrom` let that last for 64 blocks, and then halted, though no final block was missing.

Followers had the same order in two places. One that kept running would say `catching up` until the next reorg, and a subscriber's cursor from the lost fork would get `unavailable` for as long.

## Fix

Tips are ordered by height, and then by fork. While no block is lost the two orders agree on every real tip, since no reorg shortens the chain. After a loss, the chain passes its old height,
and to the machine that is one more reorg. So a lower count of forks is no longer a reason to halt. The other reasons stand.

A follower orders the base chain's tips in the same way. It serves a cursor from a later fork than its own once no reorg can reach the cursor's block.

## Cost

No format changed. Suppose that a leader took a block in the middle of a reorg for the tip, and its successor has not heard of that reorg. The successor may now act on its higher tip
of the old fork, where it used to wait. That is no worse than acting on it just before the reorg. A cursor from a lost fork waits for up to 40 blocks.

## Tests

`TestRunbookASurvivorThatMissedOnlyASmallReorgKeepsEveryPayment` on real processes, `TestPaymentsOutliveASurvivorThatMissedAReorg`, `TestAFollowerIsCurrentOnAChainThatHasLostAReorg`
and `TestACursorFromALostReorgIsVoidedOnceNoReorgCanReachIt`. One case of `TestEachKindOfLossIsNoticed` asked for the halt, and now asks that there be none.
