# N1158: an empty office refunds a ride that was made

## How it showed

An internal review of the gate's fixes found it on real processes. She was charged at one gate and passed at another. A day later the office lost its disk, and refunded her.

## Cause

Gates delete whole segments, each in its own time. The first still had her tap, and the second no longer had her passage.

## What is left

No fix has been tried, for want of time. Keeping journals for longer only moves the day. A gate could say which records it has handed in before, and the office refund none of those that are older than a day.

## Tests

`TestAnOfficeThatHasLostItsBooksHearsOfNoChargeWithoutItsPassage`, marked.
