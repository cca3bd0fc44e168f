# D4: The way out of a wait for a dead member misled

## How it showed

- With `base:0` dead, `base:1` said that it waited for "members [1]", and gave no remedy. `kestrel members excuse base:1` was accepted, though that node lived.
- A member that died just after answering the poll left the others waiting for its log for ever. `excuse` did nothing, and said that it had worked.
- SECURITY.md's steps for a stolen key restarted members while the revoked one still counted, which stopped the group. The runbook's section on the wait left out `excuse`.
- By reading, `remove` could stop a group, and nothing brought back a chain of which two machines had been retired.

## Cause

Raft counts members from 1 and the commands from 0. An excuse applied only to the poll, and not to re-polls. The commands checked nothing about who was running.

## Fix

A waiting node names whom it waits for as the commands do, in a re-poll too, and gives the remedy. An excuse applies to re-polls. It does not lower the minimum of a member that knows its own disk was lost,
since that makes two lost disks and needs a vouch. `excuse` refuses a node that answers and is not retired. `add` and `remove` refuse a change that would leave no running majority.
SECURITY.md says to replace before restarting, and the runbook says how to take a retirement back.

## What is left

If most base machines are gone together with their addresses, no command gives the survivor a majority again. That needs a change of membership which no majority has committed, and we did not try one.
The way back is to give new machines the old addresses. `TestTheSurvivorOfTwoBaseMachinesThatAreGoneGetsAMajorityAgain` shows it, and is marked as expected to fail.

## Cost

A node that answers on its API and not to its peers has to be stopped or retired before it can be excused. No format changed.

## Tests

`TestAWaitingNodeNamesTheDeadOne`, `TestAChangeThatWouldDoHarmIsRefused`, `TestRevokingAMemberAsSecurityMdSays` and `TestRunbookTooManyBaseMachinesWereRetired` on real processes.
`TestExcusingADeadMemberEndsARepoll` on the core, and `TestAReasonNamesWhoIsAwaitedAsTheCommandsDo` on the rule.
