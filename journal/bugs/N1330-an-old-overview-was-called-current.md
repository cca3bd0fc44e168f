# N1330: a follower called an old overview current

## How it showed

`promisecheck` broke row 48 on starved cores, 8 times in 4,373 checks. `GetOverview` gave the money of a block some 6 to 11 below the tip, with `behind` empty.

## Cause

The fix of S11 made a follower's other reads wait for the tip of their call. The overview still let it trail by four blocks, or 2 s.

## Fix

It waits up to 1 s for that tip, and otherwise sets `behind`. The other reads wait 5 s, which is longer than the explorer waits for an answer.

## Cost

The explorer says that a follower is behind if it keeps trailing by over a second, as one may at the peak. No tap's path is touched.

## Tests

`TestTheOverviewOfAFollowerThatTrailsSaysSo`.
