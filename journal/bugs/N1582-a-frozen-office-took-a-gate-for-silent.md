# N1582: an office that was frozen took its own absence for a gate's silence

An internal review of the office paused it until a day after a ticket's expiry. The rider had been charged with no verdict, and had ridden at her second showing.
Her gate was off for a moment as the office woke, and six blocks later she was refunded.

## Cause

A break of over an hour began the day of waiting again only if it lay between two runs.

## Fix

`sight.watchedAt` applies the same rule to every new tip, whether the last was seen by this run or the one before.

The office's tests let days pass in one step, which now counts as a break. They mine under its eyes instead, with the same expectations.

## Test

`TestAnOfficeThatWasFrozenTakesNoGateForSilent`.
