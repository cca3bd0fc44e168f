# There were more ways to use up a node's memory

## How it showed

The review of c93af6f found it.

- After a first request whose method began with `PRI`, an unfinished head of HTTP/1.1 held 485 KiB, where it should hold 1.
- Over HTTP/2, a body of no stated length could stay unfinished for ever.
- 3,072 unfinished calls from one address held 1.6 GiB at a follower, and it may have 65,536.
- A follower's answer of 8 KB, compressed, took 1.1 GiB in a wallet or a gateway.
- By arithmetic, a base node's bounds add up to 40 GiB, where 24 are advised.

## Cause

The listener told the protocols apart by three bytes, and net/http by the whole preface. Any body of no stated length was taken for a stream.
Only base nodes counted the bytes that a handler has read. Clients accepted 1 GiB from anyone, with no bound on fields.

## Fix

The listener compares the whole preface. Every body has its minute, except those of `Tap` and reflection.

A follower counts requests' bytes as they arrive, its relay's too, against 128 MiB that addresses share. Like a base node, it keeps Connect from waiting for a caller, since a pooled buffer
of megabytes would wait with it uncounted (`internal/follower/buffers.go`).

The sum is mended in the advice, and not in the bounds. A base node's state alone can take 20 GiB under the rules' shares, and two leased checkpoints 6 more, so no limit on callers could bring it within 24.
docs/bounds.md now adds up every role, and advises enough for each. The other three were over their advice too. The drills keep their old, smaller limits.

From a follower, a gateway or a node that describes itself, the Go client takes nothing compressed, and 2 MiB at most: 16 MiB for a page of claims or accounts, and 64 KiB for a call's error.
It counts an answer's fields, at every depth, before it decodes them (`client/untrusted.go`). `ClaimsFor` gives up beyond 65,536 claims, since a follower could send pages for ever.
An internal review of that fix found that a stream's error, which is its last frame and comes with the status 200, could still be 2 MiB, and took 248 MiB. It now has 64 KiB too.

## Cost

The client passes over each such answer twice, and a follower copies each request and answer once more.
The memory advised against the worst case is 64 GiB for a base node or follower, 48 for a sequencer replica and 32 for a gateway, where it was 24, 8, 16 and 2. Those sums are arithmetic: no run has had every bound full.

## Tests

`TestTheLimitsOfHTTP1HoldWhateverTheFirstMethod` and `TestABodyOfNoStatedLengthHasOneMinute` pass.
So do `TestUnfinishedRequestsCannotFillAFollowersMemory`, in which the 3,072 calls now hold 139 MiB, and `TestACallThatWaitsAtAFollowerHoldsNoMoreThanIsCounted`.
The client has `TestWalletAndGatewayOutliveAFollowersHugeAnswer`, `TestNoShapeOfAnswerTakesMuchMemory` and `TestTheLongestHonestAnswersAreTaken`.
