# A gateway never freed a stream that the listener evicted

## How it showed

The review of c93af6f found it.

Strangers filled a gateway's connections and pushed each other out. With every connection closed it still held 10,000 streams and 232 MiB.

## Cause

A gate's stream has no goroutine that reads it, so it learns of its end only from the poller. A socket that the listener closed left the poller without a word.

## Fix

`poll.Socket.Close` tells its handler, whoever calls it, and the stream then hangs up. That covers eviction and the reaper of slow readers alike.

## Cost

None.

## Tests

`TestAConnectionThatTheListenerEvictsIsForgotten` in `internal/gateway`, and `TestAGatewayForgetsTheStreamsThatItEvicts` on real processes.
