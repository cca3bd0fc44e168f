# N180: after a vouch for a survivor that missed a reorg, the sequencer confirms for 64 blocks and then halts

This is open.

## How it showed

An internal review of the fix for [N121](N121-the-gates-stayed-shut-after-final-blocks-were-lost.md) vouched for a survivor that lacked ten blocks, among them a reorg of one block.
The runbook says that nothing final is lost then, and that the sequencer posts its payments again. It went on confirming for 64 blocks, and then every replica halted with `the base chain has lost final blocks`.
The runbook's remedy, which is to empty them, lost all 49 payments that had been confirmed, 48 of them after the vouch. With no reorg among the lost blocks, all became final.

## Cause

The machine has seen a later fork than the chain now has, so `SyncStatus` is `Ahead` for every tip. A leader that is ahead accepts taps, and seals no batch for a new block.
`missingFrom` lets that last for 64 blocks, and then halts, though no final block is missing.

## Fix

None has been tried.

## Tests

`TestRunbookASurvivorThatMissedOnlyASmallReorgKeepsEveryPayment` on real processes.
