# SIGHUP ended every node, a closed pipe ended an exit, and a long line ended the example gate

## How it showed

The review of c93af6f found it.

A node that was sent SIGHUP, as hooks that renew certificates do, ended, and systemd left it down. `kestrel exit --json | head -1` died before it claimed,
and a payment that had been made ended with 141. A line of over 64 KiB from a phone ended the example gate, with the attempts that it kept.

## Cause

Only SIGINT and SIGTERM were handled. The gate's scanner stops for good at a line that does not fit.

## Fix

Nodes ignore SIGHUP. A write to a closed pipe is an error like any other, so an exit goes on, and a payment whose result cannot be printed ends with 4.
The example gate reads the start of a line and skips the rest.

An internal review then found that `watch` reported its closed pipe as "no answer from the follower", with status 3. It now ends with 1.

## Cost

A node that was started in a terminal outlives it.

## Tests

`TestANodeOutlivesSIGHUP`, `TestTheWalletOutlivesAClosedPipe`, `TestAWatchEndsAtAClosedPipeAndBlamesNoFollower` and `TestTheExampleGateOutlivesALongLine`, on real processes.
