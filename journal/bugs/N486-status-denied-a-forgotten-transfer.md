# N486: `status` said `not_found` of a final transfer that the wallet had forgotten

## How it showed

An internal review of N431's fix found it, with no fault. After a second transfer to the same payee, `status` with no base node denied the first, which was final. So it did a deposit.

## Cause

The look before a repeat removes a transfer or deposit from the outbox once no reorg can reach it. Only a full outbox left the mark that says that requests have been forgotten, so the ID passed for another wallet's.

## Fix

That look first leaves a mark of its own, the empty file `outbox/forgotten-base`. With it and no base node, `status` of an unknown ID is `outcome_unknown`.

## Cost

Such a wallet needs a base node to be told `not_found` of an ID that it does not know. What an earlier build forgot left no mark, so that is guarded only once this one has forgotten something too.

## Tests

`TestStatusDoesNotDenyForgottenBaseMoneyWithNoBaseNode` in `test`.
