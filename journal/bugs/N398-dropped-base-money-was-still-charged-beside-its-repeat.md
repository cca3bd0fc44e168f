# N398: base money that a reorg had dropped was still charged beside its repeat, in two ways

## How it showed

An internal review of the fixes for N390 to N394 found it. A reorg dropped two transfers to one shop, and only the first of her two repeats was stopped. And if somebody else put a dropped transfer back before she opened the page, its repeat was not stopped at all.

## Cause

One stop cleared the marks of all that had gone missing to that payee. And the page kept no height, so it could not tell that a transfer had moved to another block.

## Fix

A stop uses up one mark: that of the same amount, if there is one. The others let that order through, and keep their stops (`missed.ts`). The same holds of payments that the operator lost.
A transfer is stored with the height of its block, and is marked if it is found at another.

## Cost

One more press for each request that went missing. A reorg that only moves a transfer to another block costs one too. Stored requests have new optional fields, and a transfer that an earlier build stored gets its height at the next poll.
One that two reorgs bring back to the very same height, both unseen, is not marked.

## Tests

Those in `web/test/stops.test.ts` that name N398.
