# N1473: the office called undone fares paid

## How it showed

An internal review followed the runbook's "If the base chain has lost final blocks" on a chain with an office. Replicas and followers halted, and the office ran on.
Its books said that 27.50 was paid, and its payee had 0.00. All ten tickets could still have been collected.

## Cause

A paid fare is never looked up again, and the office kept no hash by which to know the chain. The runbook did not name it.

## Fix

It stores the hash of the newest final block, and halts with status 5 if the chain lacks that. The runbook has its books put back to before the loss, and it then catches up as after any restore.
On real processes it halted, and with empty books it collected all ten fares.

Looking up every paid fare again by itself was not built. Debts, repayments, refunds and the standing all rest on final blocks, and a restore already mends each of them.

## Cost

Three small calls to a base node in each half of a round. The mark trails the chain by as much, so the runbook goes by the replicas' halt too.

A ride at risk whose fare was refused only in the lost blocks stays a debt, since its gate's journal has that refusal. She is asked to repay it, though it could have been collected.

## Tests

`TestTheOfficeHaltsIfTheChainHasLostAFinalBlock`.
