# N1318: pruned fares were called refused, or held against her for good

## How it showed

An internal review of the gate found it on real processes. A gate was off for longer than followers kept blocks. Three paid fares then cost their rider his standing, and a charge with no passage was listed as `refused`.

## Cause

A fare with a closed order and no receipt stayed as if it could yet be paid.

## Fix

The office reads the base nodes' blocks for it, and books and refunds it as usual if they have its payment.
Otherwise it counts against nobody, its row is `unsettled`, and `kestrel books` asks for a follower that has the blocks.

## Cost

Such a search reads up to a day of blocks, one at a time.

## Tests

`TestFaresThatNobodyCanLookUpAreNeitherRefusedNorHeldAgainstHer`, `TestAFareThatIsPrunedBeforeItExpiresIsFoundInTheBlocks` and `TestTheOfficesDutiesAgreeWithTheFloorAtEveryHeight`.
