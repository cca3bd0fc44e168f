# N1322: a debt could never be repaid once its ticket was pruned

## How it showed

The property test of pruning found it, when it was first given the office's duties. A rider repaid a debt, the office was away until followers had pruned her ticket, and she stayed `owing`.

## Cause

The ticket had failed, but had not yet expired when the office last looked. The office asked about it again, got no answer, and so never looked for the repayment.

## Fix

A failure that a follower has borne out stands without a second look.

## Tests

`TestTheOfficesDutiesAgreeWithTheFloorAtEveryHeight`.
