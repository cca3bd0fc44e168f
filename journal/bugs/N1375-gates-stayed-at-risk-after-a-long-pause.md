# N1375: gates stayed at risk after a long pause

## How it showed

An internal review saw it once. After pauses of the sequencer of 3, 5, 7 and 10 s, we measured 1.6, 4.4, 1.6 and 3.3 s more with no verdict at the gate.

## Cause

[N1313](N1313-a-short-outage-lasted-five-seconds-at-the-gate.md) let the wait between pings grow to 4 s, and the gate then looked at its lines about once a second.

## Fix

While somebody asks `InService`, a line that is cut off is pinged each second, and the gate looks four times as often. The same pauses then left 0.4 to 0.5 s.

## Cost

In a long outage of the sequencer, gates ping four times as often.

## Tests

`TestALineThatIsCutOffIsPingedEachSecondWhileSomebodyAsksAfterIt` and `TestAGateSoonNoticesThatItsLineIsBackAfterALongOutage`.
