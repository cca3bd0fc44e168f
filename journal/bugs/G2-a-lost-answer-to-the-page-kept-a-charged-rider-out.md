# G2: a lost answer to the page kept a charged rider out

## How it showed

An internal review of the gate found it on real processes. The page lost one answer. The same code was then `already_used`, and no refund came.

## Cause

The gate wrote `Passed` whatever became of the answer.

## Fix

The page names each scan, and says when it has opened. Only then is `Passed` written ([335](../decisions/335-when-has-a-rider-passed.md)). A caller that names no scan has passed unless it hung up first. It costs the page one more call, for which no rider waits.

## Tests

`TestAVerdictThatReachedNoPageIsGivenAgain`. The page's half is in `web/test/gate.test.ts`.
