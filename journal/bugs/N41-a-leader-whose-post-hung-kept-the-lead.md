# N41: A leader whose one post hung kept the lead

## How it showed

An internal review of the fix for [A3](A3-a-leader-that-could-not-work-kept-the-lead.md) found it. One of the leader's posts was never answered, while other calls got through.
The leader went on confirming and called itself able, though it seals and posts nothing while it waits. Only the limit of two minutes on a round ended that.

## Cause

After 24 blocks a replica sends an unanswered batch again, to learn whether it could post. An answer to that second call cleared the obstacle, though the batcher was still in the first.

## Fix

The obstacle stays for as long as the batcher is in its call. So the leader gives way, which ends the call, and the next answer makes it ready again.

## Cost

A leader also gives way if one call rightly takes over 24 blocks, and sends that call's first batch again at each block meanwhile. No format changed.

## Tests

`TestALeaderWhoseOnePostHangsGivesWay` in `test`, and `TestAnAnsweredProbeDoesNotHideAPostInWhichTheBatcherHangs` in `internal/sequencer`.
