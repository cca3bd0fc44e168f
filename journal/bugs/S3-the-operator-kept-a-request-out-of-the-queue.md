# S3: the operator kept a request out of the queue

## How it showed

An internal review of the base chain posted a funded withdrawal every 30 blocks, at a clock at which its try was not in force. Forcing it got `busy` for 760 blocks.

## Cause

Any posted copy held up the request, whether or not it could run.

## Fix

A copy holds it up only if its accounts were open, and its try in force, or for a plain nonce if no money for its sender was waiting in the queue. The cost: strangers can force copies of the other posted requests until those are executed, within the sender's allowance.

## Tests

`TestACopyThatIsPostedWhereItCannotRunHoldsNothingUp`.
