# N1477: the office misses a refund by withdrawal

Open.

## How it showed

In an internal review of [N1436](N1436-a-refund-by-withdrawal-was-paid-again.md), a rider was charged and kept out. The payee paid the refund's order with `withdraw --to RIDER --order`, and the office later paid her 2.75 more.
By reading, a transfer or a deposit is missed too.

## Cause

`findRefund` asks followers for the payments to her that have the refund's number. Their index holds only payments on the rollup.

## Fix

None has been tried. The office could also ask what became of the payee's order on each layer, as `kestrel refund` does. It would have to keep the height of the fare's batch.

## Tests

`TestAFareThatThePayeeHasRefundedByAWithdrawalIsNotRefundedAgain` is marked.
