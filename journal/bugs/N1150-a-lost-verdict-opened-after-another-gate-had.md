# N1150: a lost verdict was given again after another gate had opened

## How it showed

An internal review of the fix for G2 read it in the code. A gate decides to open at risk, and its page never hears. She pays and rides at the next gate. The first gate learns that when it settles, and still opens for her ticket.

## Cause

An opening that has had no passage was given again, whatever had become of its fare.

## Fix

Once the operator has refused that fare, the ticket is `already_used` there. A page can still report the passage.

A second review found, on real processes, that the gate holds such a fare if her balance no longer covers it, and so never hears. Outside an outage it now asks the operator before it gives that verdict again.

## Tests

`TestALostVerdictIsNotGivenAgainOnceAnotherGateHasOpened` and `TestALostVerdictIsNotGivenAtRiskOnceTheOperatorIsBack`.
