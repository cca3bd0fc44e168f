# N111: after a reorg, a follower answered from more than four blocks back

## How it showed

The promise check made reorgs with blocks of 2 s. Followers answered from 5 to 9 blocks back, on the abandoned fork, in 397 of 56,852 checks of promise 48.
Each such answer came within 3 s after a reorg that grew the chain, and was true at the height that it named. With the usual blocks of 100 ms the check allows more blocks than a reorg adds.

## Cause

A follower judged itself by word of the tip that could be 5 s old. That bounds its lag only if blocks come one at a time, and a reorg adds up to eight at once.

## Fix

A read waits for the answer to a question that was put to the base chain after the read arrived, and is judged by that tip. All the reads that are waiting share one question.
If none is answered before the last word is 5 s old, they get `unavailable`. The explorer's overview waits likewise, and then says that it is behind.

A `GetStatus` about settled requests needs no tip, and does not wait. Nor do one with `no_wait`, which names its position, and `Watch`, which takes back what a reorg undoes.

## Cost

A read takes one or two round trips to the base chain longer, and up to 10 ms more. A busy follower asks for the tip up to 100 times a second, where it asked 4 times.
While the base chain elects a leader, reads wait. For the first 5 s of its outage they used to be answered, and now are not.
An internal review paused the base node that the followers used: their reads then stalled for 3 s, where the worst had taken under 40 ms.
A `GetStatus` about a request that is not settled looks its IDs up twice.

## Tests

`TestAFollowerThatHasNotHeardOfAReorgDoesNotAnswerFromTheOldFork`, in `internal/follower`.
