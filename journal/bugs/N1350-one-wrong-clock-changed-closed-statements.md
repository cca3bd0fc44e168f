# N1350: one base node's wrong clock changed statements for good

## How it showed

An internal review of the core gave one base node a wrong clock, and then the lead. An hour fast for one second, it left the day's statement `complete` with 2 sales of 7.
Thirty seconds slow, it emptied twelve statements that were complete already. That second script depends on timing: it also passed once without the fix.

## Cause

A block had the time of whichever node proposed it, and a follower can only guess where a period ends among times that go back.

## Fix

The proposer takes the median of the members' clocks, which it reads from the `Date` of their answers once a second. So a released peer has a vote too, and no level is needed: replicas compute the same from the same command.
A reading is good to a second, and within that the proposer's own clock stands.

The review then got one clock past that in two ways: a node led before it had read any peer's, or it restarted with one peer dead, and a tie went to itself.
Now a node that has not read most clocks repeats the last block's time, and a tie goes to the earlier clock unless that would take the time back.
Its patience first counted from its start, and so ran out in a node that booted before its peers. It counts from its first block.

## Cost

One small call to each peer each second. A wrong clock can still move a block's time by about a second, and by more if a node leads for 10 s with no peer's API in reach.
The first block after an outage may have the time of the last before it.

## Tests

`TestOneWrongClockDoesNotGetIntoTheChain` and `TestAWrongClockIsNotBelievedWhileFewAreKnown`. What that left is [N1351](N1351-statements-change-if-most-clocks-are-wrong.md).
