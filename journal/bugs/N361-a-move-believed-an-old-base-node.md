# N361: the wallet page's move was complete too early, if its base node was of an older release

## How it showed

An internal review of the fix for [N263](N263-sweep-believed-an-old-base-node.md) saw that the pages lacked it. A test bore that out, with a base node that leaves out `exists` and `fixed_balance`.
Another device sent on the lost key's base money, and the move was called complete while a reorg could still give that back. The page then forgets the lost key.

## Cause

A missing `fixed_balance` reads as 0, which the move took for an account that was empty for good.

## Fix

As on the command line: a node is an old one if it says that an account which has used a nonce does not exist. With such a node the move does all its work, and then says why it cannot end.
The page keeps the lost key and goes on looking, so the move ends once a newer node answers.

## Cost

A move from a key that has sent base money is never complete until a base node has been upgraded.

## Tests

"a move is not undone by a reorg that an old base node hides", in `web/test/exit-again.test.ts`.
