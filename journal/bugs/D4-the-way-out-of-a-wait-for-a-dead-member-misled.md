# D4: The way out of a wait for a dead member misled

## How it showed

The review of c93af6f found it.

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

If most base machines are gone together with their addresses, it takes a change of membership that no majority has committed. `kestrel base --regroup` writes that on the stopped survivor,
as the only member of a group with a new bootstrap ID, and the new machines are then added as usual. It refuses while a base node that is not retired answers, if most members are not retired, and for a disk that is empty or half refilled.
By the rule of [N32](N32-a-backup-revives-a-group-with-a-removed-machine.md) the survivor then waits for every listed machine, and goes on only if none holds a disk of the old group.

We did not let `vouch` and `replace` do this. Both are used in ordinary repairs, where one wrong line in the topology would then split the chain.

## Cost

A node that answers on its API and not to its peers has to be stopped or retired before it can be excused. No format changed.
Regrouping loses whatever the survivor lacks, as a vouch does. Backups from before it no longer fit.
An internal review of the fix found [N120](N120-a-refill-after-a-regrouping-passed-for-the-old-group.md), [N121](N121-the-gates-stayed-shut-after-final-blocks-were-lost.md) and [N122](N122-the-safeguards-of-a-regrouping-did-not-work.md).

## Tests

`TestAWaitingNodeNamesTheDeadOne`, `TestAChangeThatWouldDoHarmIsRefused`, `TestRevokingAMemberAsSecurityMdSays` and `TestRunbookTooManyBaseMachinesWereRetired` on real processes.
`TestExcusingADeadMemberEndsARepoll` on the core, and `TestAReasonNamesWhoIsAwaitedAsTheCommandsDo` on the rule.
`TestTheSurvivorOfTwoBaseMachinesThatAreGoneGetsAMajorityAgain` follows the runbook on real processes, and `internal/raft/core/regroup_test.go` has the refusals, but for that of a node which still answers, which `TestRunbookARegroupingBesideRetiredMachinesKeepsEveryPayment` has. The first used to try `vouch` and `replace`, for want of a command.
