# N1314: `short_ticket` after ten hours with no block

## How it showed

An internal review read it in the code, and a test repeated it. With the base chain down for over ten hours, gates refused every phone that knew the true height.

## Cause

The gate counts blocks by its clock, and asked for 14 hours beyond that count.

## Fix

It cannot tell a chain that has stopped from one that it does not hear, and need not. Of the 14 hours, 12 are for the outage, so it now takes off what has passed since the last height that it heard, up to those 12.

## Cost

Late in an outage, a ticket with only two hours left can ride at risk. If the outage outlasts it, she owes the fare.

## Tests

`TestRidersPassThroughTwelveHoursWithNoBlock`.
