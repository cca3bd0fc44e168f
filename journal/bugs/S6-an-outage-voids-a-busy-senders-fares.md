# S6: an outage voided a busy sender's fares

## How it showed

An internal review killed the sequencer for 15 s with 2,200 fares of one sender under way. 75 were refused as `spent`. J12, after power cuts at 100,000 taps a second, looked the same, and was not run again at that rate.

## Cause

`checkGaps` aged a gap by the base height, which goes on while no tap can be taken. Two siblings: an admit waited only 10 s, though the payment in the gap may be tried for 60, and a withdrawal did not wait at all.

## Fix

At level 3 a gap ages by its sender's own clock, and every request waits the same minute ([decision 350](../decisions/350-whose-clock-ages-a-gap.md)).

## Cost

A new level. A sender whose window is full of fresh gaps that nobody fills has its admits held for a minute, not 10 s. Each tap looks in one more table, whose time was not measured.

## Tests

`TestAnOutageVoidsNoneOfABusySendersPayments` and `TestAWithdrawalVoidsNoFareThatIsUnderWay`, which fail at level 2. `TestARiderWithTheNarrowestWindowNeverWaitsForAWastedCode` bounds the cost.
`TestGapsThatNobodyFillsHoldASenderOnlyForAWhile` now wants exactly 31 blocks for an admit, where it wanted 6.
