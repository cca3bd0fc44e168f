# N431: `status` said `not_found` of the wallet's own final transfer, having asked no base node

## How it showed

An internal review of the clients found it, with no fault. With only `--gateway` or `--follower`, or both, `status` denied a final transfer, and with only `--gateway` a final deposit.
It also noted them as declined, so the next transfer to anybody stopped with a false `check_declined`.

## Cause

N91's rule for denials covered payments and burns. Any denial of a request on the base layer was believed, though only a base node knows of transfers.

## Fix

With no base node, `status` of this wallet's transfer or deposit that nobody knows is `outcome_unknown`, and nothing is noted. So is that of an unknown ID, once the wallet has begun to forget requests.
Another wallet's ID is still `not_found`, and the message now says that it takes `--base` to find a transfer.

## Cost

It takes a base node to be told that a transfer or deposit never arrived. It took one to send it.

## Tests

`TestStatusDoesNotDenyBaseMoneyWithNoBaseNode` in `test`.
