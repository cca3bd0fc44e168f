# N276: of three commands at once, two end with status 0 for one payment

This bug is open. It is what is left of [N270](N270-two-commands-passed-for-two-payments-after-a-reorg.md).

## How it showed

An internal review of the fix for N270 held a forced payment of 5.00 on its way during a reorg of one block, and started two more from the same wallet.
One stopped with `check_declined`. The other and the first both ended with status 0 and the same ID, and the payee got 5.00.

## Cause

The stop is made once for the wallet, and not for each command. Whichever signs next is taken for the answer of a rider who has read it.

## Fix

None has been tried. A command could note which stops the outbox held when it started, and stop too for any that was made since.
One that starts just after the stop cannot be told from the rider's answer, unless a flag names the request to be replaced.

## Cost

None.

## Tests

`TestAThirdCommandDoesNotPassForOneThatWasOnItsWayDuringAReorg`, in `test`, is expected to fail.
