# N1001: a gate went back to a dead gateway

## How it showed

`promisecheck -seed 564205 -faults sites` broke promise 101 in one loss of 16. A tap that began 555 ms after the cut, when the election should have been long over, waited 505 ms.
Two other such runs shared the machine, and a fuzzer at idle priority. The record was not kept, so the cause is inferred: the wait ended 1.06 s after the cut, which fits the ping that needs no token. It also fits the heal.

## Cause

An election uses up a gate's budget, so a gateway that died with the leader is not pinged for a second, and keeps its old record. If the other gateway then had no verdict for a single tap:

- the dead one had the older fault, or none, and got the next taps;
- that tap's copy at the dead one stayed in the window, which shrank to one after 600 ms with no verdict.

A throwaway sweep of the pure machine had a death, an election, and 2 or 10% of taps with no verdict. A good fare waited over 500 ms in 6 of its 3,600 histories, and in 3 with only the first cause fixed.
With both fixed, none of 3,600 did, which included those six, and the longest wait was 258 ms.

## Fix

A line that is late with an answer counts as failing now. The line in use is excused only until another has been heard from. A tap that is told `outcome_unknown` takes no room in the window until it is sent again, as after `too_early`.

The same seed then held with 326 ms, seed 312002 with 208, and `-seed 920202 -faults single` with 191.

An internal review found a price. In an election, a live line that has held taps for longer than a dead one now loses new taps to it. They come back with the live one's first verdict.

## Tests

`TestAGateDoesNotReturnToAGatewayThatHasNotAnsweredSinceItFailed` and `TestATapWithNoVerdictDoesNotHoldTheWindowFromADeadGateway`, in `internal/flow`.

## A later try

After the fix for Q2, `promisecheck -seed 564205 -faults sites -rate 500 -duration 40s` did not reproduce this or N940: promise 101 held in 6 checks, with a longest wait of 235 ms. That is a quarter of the default rate, and a third of the default length.
