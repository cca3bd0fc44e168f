# N1326: a damaged opening at risk loses its order

## How it showed

An internal review of the fix of N1310 found it on real processes. After one flipped bit there were three passages and two charges.

## Cause

In a known outage the opening is the only record with the payment. The passage has just its ID.

## Fix

Open, and not yet tried. The journal would need each such record twice, far enough apart that one fault spares a copy.

## Tests

`TestADamagedOpeningAtRiskLetsNoOtherTryOfItsOrderThrough` is marked.
