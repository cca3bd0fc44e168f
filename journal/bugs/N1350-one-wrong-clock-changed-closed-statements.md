# N1350: one base node's wrong clock changed statements for good

## How it showed

An internal review of the core gave one base node a wrong clock, and then the lead. An hour fast for one second, it left the day's statement `complete` with 2 sales of 7.
Thirty seconds slow, it emptied twelve statements that were complete already. That second script depends on timing: it also passed once without the fix.

## Cause

A block had the time of whichever node proposed it, and a follower can only guess where a period ends among times that go back.

## Fix

The proposer takes the median of the members' clocks, which it reads from the `Date` of their answers once a second. So a released peer has a vote too, and no level is needed: replicas compute the same from the same command.
A reading is good to a second, and within that the proposer's own clock stands.

## Cost

One small call to each peer each second. A wrong clock can still move a block's time by about a second, and by more in a node's first second, before it has read a peer's.

## Tests

`TestOneWrongClockDoesNotGetIntoTheChain`. What is left is [N1351](N1351-statements-change-if-most-clocks-are-wrong.md).
