# N1351: a statement by dates can change if most base nodes' clocks are wrong

Open. It is what [N1350](N1350-one-wrong-clock-changed-closed-statements.md) leaves, with chains that already have such times.
Half is enough in a tie: the review had a node restart beside one dead peer and one that was 10 s slow, and the slow clock won. Statements by height are right.

## Cause

`lastBefore` takes the rising stretch of times that has the block nearest to a bound. Its answer for a past time can change as blocks come.

## What was tried

These were worked through on paper, and none was built.

| Rule | Why not |
| --- | --- |
| The first block at or after the time | It never changes. But one block dated 2096 ends every later period there, for good |
| Count the blocks that are before the time | Each such block shifts every later period |
| Later blocks overrule earlier ones by two to one | A period that has been called complete changes again |
| Blocks that are too few for their span of time were fast | A clock that falls back to 1970 overrules the whole chain |

A jump forward looks like an outage until the time goes back. So once such blocks are final, no rule both keeps a closed period and recovers from the jump.

## Tests

`TestAPeriodThatHasEndedOutlastsClocksThatGoBack`, marked.
