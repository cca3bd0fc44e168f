# N402: the command line stopped only one of two repeats of one amount

## How it showed

By reading [N400](N400-the-command-line-does-not-stop-three-kinds-of-repeat.md)'s fix, after an internal review had found the same in the page. Two transfers were dropped by a reorg and then charged. Each was repeated as 21.00, and only the first repeat was stopped.

## Cause

When one request stops an order, the others let that amount by, so that the order passes when it is run again. They went on doing so after it had been signed.

## Fix

Signing the order ends that.

## Cost

None, beyond the one stop for each such request that N400 meant.

## Tests

`TestTwoRepeatsOfOneAmountAreEachStopped`, in `test`.
