# N1164: one passage is booked as shown twice

## How it showed

An internal review of the office found it. A page never got its verdict, and she passed at the next gate with the same code.

## Cause

The books count a fare's decisions to open, and note only whether any had a passage.

## Fix

Open, and not yet tried. The books must count passages, and know which opening each belongs to. The money is right as it is.

## Tests

`TestOnePassageIsNotBookedAsShownTwice` is marked.
