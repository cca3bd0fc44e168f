# S8: a paused office or gateway uses up a follower's open files

Open. No fix has been tried.

## How it showed

An internal review paused the office while wallets sent 200 calls a second through a follower that could open 1,024 files. The follower ended at its next checkpoint.

## Cause

`rpc.NewTransport` has no limit on connections, so each call that finds no free stream dials for itself. The relay to the office has no allowance. A checkpoint that fails for want of files ends the node.

## Tests

`TestCallsToAPausedNodeShareAFewSockets`, marked, shows the first.
