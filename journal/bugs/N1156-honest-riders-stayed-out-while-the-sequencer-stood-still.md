# N1156: honest riders stayed out while the sequencer stood still

## How it showed

An internal review of the gate's fixes found it on real processes. With the sequencer cut off from the base chain and the office down, their tickets ended as `too_early` and did not ride at risk.

## Cause

The fix for G3 blamed a ticket that was ahead of the last height that the gate had heard. Phones count on by their clocks. The gate also took a height that stood still from the operator.

## Fix

It goes by its own count, and lowers that only to a height that is moving. With no word from the office it asks the operator after 24 blocks, not 300. So after a long stall, a ticket that is dated ahead can ride at risk for some seconds more.

By reading, a gate that has counted through ten hours of a base outage calls a ticket of the true height `short_ticket`. It cannot tell that outage from one of its own link, in which such a ticket would expire unpaid, so that stays.

## Tests

`TestATicketThatIsTooEarlyRidesAtRiskOnlyWhileTheOperatorStandsStill`.
