# N488: a stop said "see `kestrel history`" of a transfer, which no history lists

## How it showed

An internal review of the clients had a transfer dropped by a reorg and then charged. The stop of its repeat sent the rider to her history, which did not have it, so she would have paid again. The same went for a deposit to another key.

## Cause

One message served both layers, and a history has only the runs of the rollup account.

## Fix

For a transfer or a deposit the stop names `kestrel status ID`. docs/cli.md says what a history leaves out.

## Cost

None.

## Tests

`TestAStopForBaseMoneyNamesACommandThatShowsIt` in `test`.
