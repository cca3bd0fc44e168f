# N1580: a call raced with its own retry

A full test run found it: the race detector ended a sequencer in `TestOnlyARetiredNodeNeedNotCatchUp`, once in three runs. The 8 KiB of its log that were shown had lost the two accesses. `devnet` now shows 32.

## Cause

Our first guesses were Connect's pool of buffers and a shared map of headers, and both were wrong. A loop of `Base.Subscribe` with short deadlines, against servers that kept shutting down, showed a race whose stacks match what the log had kept, in 3 of 5 runs of 40 s.

It is in Go 1.26's `net/http`. When a server sends GOAWAY, the client waits for the goroutine that writes the body before it tries again, but only while the call's context lasts.
If that ends in the same instant, `rewindBody` reads `readTrackingBody.didRead` while the first try sets it. The call then fails with its context's error either way, so no answer was wrong.

## Fix

`rpc.Caller` makes the program's HTTP clients, and its transport refuses to rewind a body once the context has ended. The gate's calls to the office go through the same. The loop then showed no race in 12 runs.

## Test

`TestACallThatEndsAsItsNodeGoesAwayIsNotRewound` fails 10 times in 10 without the fix.
