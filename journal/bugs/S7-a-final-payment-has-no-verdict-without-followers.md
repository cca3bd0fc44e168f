# S7: a final payment has no verdict without followers

## How it showed

An internal review collected a final payment with every follower down, and got `outcome_unknown` for 30 s.

## Cause

The sequencer forgets what is final, and the gateway asks only followers.

## What is left

No fix has been tried. Base nodes have the receipt, by a position that the gateway does not know.

## Tests

`TestAFinalPaymentIsConfirmedAgainWithNoFollower`, marked.
