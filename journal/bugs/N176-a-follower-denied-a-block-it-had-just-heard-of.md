# N176: a follower denied what was in a block that it had just heard of

## How it showed

An internal review of the fix of N111 paused a follower for under 5 s while 4,000 deposits were mined, and asked it about the last. In 10 tries of 25 it said that it knew nothing of that one,
at a height one or two below its block. It had asked for the tip during each of those calls. When it had heard of the block before the call, it denied none of 25.

## Cause

`checkDenial` noted the newest height that it has heard of before the query, and the query is what asks for the tip. So a denial did not wait for the blocks that this answer names, as protocol 16.2 says that it does.
Before N111 the follower gave the same denial, without having heard.

## Fix

It notes that height after the query.

## Cost

A denial now waits for those blocks too.

## Tests

`TestAFollowerDeniesNothingInABlockThatItHearsOfDuringTheCall`, in `internal/follower`.
