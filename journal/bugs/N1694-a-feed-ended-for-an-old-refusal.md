# N1694: a feed ended at a follower's restart, for a refusal of long ago

**Found by** an internal review of [N1690](N1690-a-short-stop-left-a-fare-unsettled-for-good.md), whose fix caused it.

**How it showed.** One follower had pruned a feed's first cursor, and another served it up to the tip. When that one restarted, `Follower.Watch` ended with an error.

**Cause.** Each node gets one attempt once one has said `pruned`, and a feed spends its whole life in one such round, though its cursor moves.

**Fix.** A feed that has moved on asks them all again.

**Test.** `TestAFeedAsksAgainAFollowerThatHadPrunedAnOlderCursor`.
