# N1152: one page that could not be read stopped a gate

## How it showed

An internal review of the gate read it in the code, and a test showed it. One `EIO` in an old segment kept the gate from starting, or all later taps from the office.

## Cause

Only wrong bytes counted as damage.

## Fix

So does a page that cannot be read. Since the office never asks again for what it has acknowledged, a gate that is running first tries such a page for ten minutes.

## Tests

`TestAPageThatCannotBeReadCostsOnlyItsRecords`.
