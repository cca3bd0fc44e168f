# S8: a paused office or gateway uses up a follower's open files

## How it showed

An internal review paused the office while wallets sent 200 calls a second through a follower that could open 1,024 files. The follower ended at its next checkpoint.

## Cause

`rpc.NewTransport` has no limit on connections, so each call that finds no free stream dials for itself. The relay to the office has no allowance. A checkpoint that fails for want of files ends the node.

## Fix

Every transport makes at most four handshakes with a node at once. `net/http` stops counting an HTTP/2 connection once its streams are all in use, so that limits no number of calls.
The office's relay has an allowance like the others. A checkpoint that cannot open its file is put off until the next is due. Any other failure still ends the follower, since after a failed sync it cannot trust its disk.

## Tests

`TestCallsToAPausedNodeShareAFewSockets` and `TestACheckpointThatLacksAFileEndsNoFollower`.
