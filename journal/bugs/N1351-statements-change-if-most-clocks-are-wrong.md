# N1351: a statement by dates can change if most base nodes' clocks are wrong

**Found by** an internal review of the core, as what [N1350](N1350-one-wrong-clock-changed-closed-statements.md) leaves. Half of the clocks is enough in a tie.

**How it showed.** A node restarted beside one dead peer and one that was 10 s slow. The blocks' time went back, and periods that were complete gained and lost sales.

**Cause.** A bound fell in the rising stretch of times that had the block nearest to it, so its place could change as blocks came.

**Fix.** A period ends before the first block that is dated at its end or later ([decision 415](../decisions/415-where-a-time-falls-in-the-chain.md)).
`kestrel statement` checks that block's time too. It went by the newest final block alone, and so called an honest follower's statement `bad_proof`.

The first fix believed any leap of under a week at once, and a review closed three days with one second of a fast clock. A leap of over ten minutes now has five to come back.

**What is left is a limit.** After a smaller or a longer error, sales go to the period that the chain has reached until the real time gets there. So a period is defined by its heights, which a statement prints, and each sale is in exactly one. `TestClocksThatWereFastForLongEndAPeriodAtOneHeight` tests that bound.

No rule on the chain's times can end that. Clocks that are fast and then right leave the same blocks as an outage and then slow clocks. The first needs a complete period reopened, and the second needs it kept.
A longer probation only moves the line, and delays every statement after an outage. Only a time from outside the base nodes would tell the two apart.

**Tests.** `internal/follower/history/dates_test.go`, and `TestAStatementThatHasEndedIsBelievedThoughTheTimeGoesBack`.
