# A11: A torn commit index gave two leaders in one term

## How it showed

The review of c93af6f found it.

A group grew from three to five while one member was away. That member got both changes in one batch, and a power cut took only the batch's
last record. It started with the whole log, counted its quorum among three, and led with two votes of five while the other three elected another.

## Cause

A member takes its membership from the commit index, which is the last record of a batch. Raft is safe only while that membership is at most one change behind the log.

## Fix

A change of membership is proposed only once the one before it is committed. So at a start the commit index is raised to the last change but one.

## Cost

None.

## Tests

`TestATornCommitIndexDoesNotSplitAGroupThatHasGrown`.
