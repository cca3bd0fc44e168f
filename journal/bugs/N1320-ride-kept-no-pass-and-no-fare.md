# N1320: `kestrel ride` kept neither the pass nor the fare

## How it showed

An internal review of the gate found it on real processes. With the office down, its codes had an earlier fare and no pass.

## Cause

It asked the office for both each time.

## Fix

It keeps them in the wallet's directory.

## Tests

`TestARideKeepsItsPassAndTheNewestFareWhileTheOfficeIsDown`.
