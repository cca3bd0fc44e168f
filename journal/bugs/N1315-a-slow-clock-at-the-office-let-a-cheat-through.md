# N1315: a slow clock at the office let a cheat through

## How it showed

An internal review of the gate found it on real processes. The office's clock was five minutes slow, and the gate ran once for each scan. Tickets that were dated 140 blocks ahead opened it at risk, with the operator healthy.

## Cause

A gate needed two answers in one run to tell a slow clock from an old height. So it counted 150 blocks on, and blamed the operator for `too_early`.

## Fix

The gate corrects the update's time by the `Date` of the answer. That is unsigned, and can only lower the count.
We also weighed having the gateway mark `too_early` whenever the sequencer's height moves. A sequencer that moves but trails would then shut every rider out.

## Tests

`TestAGatesFirstAnswerTellsASlowClockFromAnOldHeight`.
