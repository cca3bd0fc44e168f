# N1000: a refilled member was ready one write too soon

## How it showed

`TestRandomHistories`, in `internal/raft/core`, ended with no leader for seed 10 of three members with bad disks. A change to what a new leader sends had given that seed another history.

## Cause

A base node that starts empty marks its disk as being refilled. It said that it was ready as soon as it had caught up, and only then wrote that the mark was gone.
If it lost power in between, its disk counted as lost again. An administrator who had seen it ready, and emptied the next node, found the group waiting for a vouch. Nothing that was committed was lost.

## Fix

Its status says that it is recovering until that write is durable. Its votes and its answers to polls are as before.
A half-refilled member that is vouched for is still ready at once, and is then recovering for that one write when a leader appears.

## Tests

`TestARefilledMemberIsNotReadyUntilItsDiskSaysSo`. The random histories are unchanged.
