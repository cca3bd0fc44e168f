# Q2: a far gate kept riders out beside a full gateway

## How it showed

An internal review ran the gate's fault tests on more seeds. With a healthy gateway 600 ms away, 2 or 3 riders of 100 stayed out (seeds 975, 1235 and 1355). And gates sent four copies of each tap, where three are allowed (1262 and 1923).

## Cause

Now and then a gate tries an ill gateway with a copy that no rider waits for. Its late `busy` halved the window, and so kept taps from the healthy one.

A tap with a copy on a lost line needs no token for another. It got one more each time that it was told to try again, after pauses that began at 25 ms.

## Fix

The answer to a trial leaves the window alone. A tap that still has a copy out backs off by four times, not twice. So such a tap, once shed, waits up to 25 ms longer for its next copy, and 150 for the one after.

These failed `TestRidersWhoArePutOffKeepNoFareAtALostSite`: a token for each such copy, a place in the queue for a full budget, and a limit of 2, 3 or 4 free copies.

## Tests

The five seeds now run with the others. No limit was changed.
