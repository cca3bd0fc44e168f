# N1155: a gate called a good ticket expired

## How it showed

An internal review of the gate's fixes found it on real processes. Chain and gate were stopped for a day. The first ride afterwards was `expired`.

## Cause

The fix for G4 judged every expiry by the gate's count of blocks, which goes on by the clock.

## Fix

That check is only for a ticket with a kept attempt or a lost verdict, since no other can open for a refunded fare. The operator judges the rest.

## Tests

`TestAGateWhoseCountHasRunAheadLetsTheOperatorJudgeANewTicket`.
