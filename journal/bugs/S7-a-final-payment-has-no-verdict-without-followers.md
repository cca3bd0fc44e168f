# S7: a final payment has no verdict without followers

## How it showed

An internal review collected a final payment with every follower down, and got `outcome_unknown` for 30 s.

## Cause

The sequencer forgets what is final, and the gateway asks only followers.

## Fix

The gateway searches the base chain's blocks ([338](../decisions/338-a-final-payment-with-no-follower.md), which has the cost). They hold the attempt too, so the admit that paid is confirmed, and no other.

## Tests

`TestAFinalPaymentIsConfirmedAgainWithNoFollower`, the end of `TestATicketInDoubtRidesAtRiskOnlyWhileNewOnesAreInDoubtToo`, and `TestAHopelessSearchHoldsUpNoOther`.
