# N1164: one passage is booked as shown twice

## How it showed

An internal review of the office found it. A page never got its verdict, and she passed at the next gate with the same code.

## Cause

The books count a fare's decisions to open, and note only whether any had a passage.

## Fix

The books pair each passage with the opening at its own gate, and list the openings that have none. Those count as refused. Openings that `8ffac259` entered stay as it booked them.

## Tests

`TestOnePassageIsNotBookedAsShownTwice`, `TestEachOpeningIsBookedByItsOwnPassage`, and the seeded model, which now fails for a ride too many.
Older tests of a ticket that was shown twice have been given the `Passed` records that real gates write, and expect what they did.
