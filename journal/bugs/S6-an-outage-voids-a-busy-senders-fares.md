# S6: an outage voids a busy sender's fares

## How it showed

An internal review killed the sequencer for 15 s with 2,200 fares of one sender under way. 75 were refused as `spent`.

## Cause

`checkGaps` ages a gap by the base height, which goes on while no tap can be taken.

## What is left

No fix has been tried. Counting only the time in which taps were judged changes what replicas compute, and so needs a new level.

## Tests

`TestAnOutageVoidsNoneOfABusySendersPayments`, marked.
