# N338: the runbook's step for the found disk of a retired machine was always refused

## How it showed

An internal review of the operator's tools regrouped from a survivor that lacked final blocks, and then found a newer disk. The runbook said to regroup from that, and `--regroup` refused, since its machine was retired.

## Cause

No node talks to a retired one, so it cannot start a group. The step had never been run.

## Fix

Only the runbook has changed: the retirement is taken back first, and the other survivor is retired in its place. That is no remedy if the machine's key was stolen or its address is gone, for a disk fits only its own node.

## Cost

None.

## Tests

`TestRunbookTheFoundDiskOfARetiredMachineBringsItsBlocksBack`, in `test`, follows the new step. It cannot tell what the runbook says.
