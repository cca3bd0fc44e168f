# N1323: a gate that waited for restored books heard too little

## How it showed

An internal review of the fixes found both on real processes. While empty books waited for a silent gate, a rider who had spent his last fare kept his standing at the others. And a gate that ran once for each scan counted blocks by its clock, and took a ticket that was dated ahead for an outage.

## Cause

The fix of N1241 made that wait long. The bars had only the changes that the new books had seen, and the gate ignored their height.

## Fix

The gate takes their height. Once for each run of the office it also fetches the whole standing, and uses it only to take standing away.

## Tests

`TestAGateThatWaitsForASilentOneHearsOfEmptyAccountsAndTheHeight`.
