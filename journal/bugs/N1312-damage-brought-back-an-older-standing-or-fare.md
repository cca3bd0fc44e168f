# N1312: damage brought back an older standing or fare

## How it showed

An internal review of the gate found it on real processes. After one flipped bit and a restart with no office, a rider with no money rode at risk three times. A damaged file of terms likewise brought back the earlier fare.

## Cause

The gate went by the updates before the damage, and by the newest file that it could read.

## Fix

It keeps two copies of each. With both copies of the standing damaged, nobody has any.
Dropping the standing at any damage would have been simpler, but a power cut in an outage tears the file too, and every rider would then stay out.

## Cost

The standing takes twice the room, and one more sync in each round. No rider waits for it.

## Tests

`TestNoDamagedFileBringsBackAnOlderStandingOrFare`.
