# N1152: one page that could not be read stopped a gate

## How it showed

An internal review of the gate read it in the code, and a test showed it. One `EIO` in an old segment kept the gate from starting, or all later taps from the office.

## Cause

Only wrong bytes counted as damage.

## Fix

So does a page that cannot be read. Since the office never asks again for what it has acknowledged, a gate that is running first tries such a page for ten minutes.

## Tests

`TestAPageThatCannotBeReadCostsOnlyItsRecords`.

## Related, and left

By reading, a gate whose `standing` file is damaged goes by the updates before the damage, and one whose newest agency file is damaged by an earlier one. It logs that, and its next call to the office mends both. No change was tried.
