# N257: the runbook let a lost base disk that was found again be overwritten

## How it showed

An internal review of the operator's tools followed step 1 of "If the base chain has lost final blocks", which said only to get the disk. Put back beside the others it waited for ever,
or took their snapshot, which destroyed the last copy of the final blocks.

## Cause

The step did not say what to do with the disk. A vouch keeps the group's bootstrap ID, so the found disk passes for one that is merely behind.

## Fix

The step now gives the whole procedure, which works on a copy, with the other nodes empty. A disk that is started beside them all the same halts if their log shows the difference ([N258](N258-a-woken-base-node-served-the-abandoned-chain.md)).
If they have cut their log it is still overwritten, since a snapshot does not say which history led to it.

## Cost

None.

## Tests

`TestRunbookALostBaseDiskThatIsFoundBringsItsBlocksBack` follows the step on real processes. The fault was in the text, so the test passes without the fix.
