# N81: `members add` stopped a group that had one member down

## How it showed

An internal review of the operator's tools found it, on real processes. With one member of three down, it started a fourth node and added it. The command said that it had worked, and the group stopped:
on the base chain that is every exit. The runbook promises that such a change is refused.

## Cause

The check of [D4](D4-the-way-out-of-a-wait-for-a-dead-member-misled.md) counted every node that answered as running. A newcomer that starts while a member is down waits for it in the restart poll, and gives no vote.

## Fix

A node says whether it is in its restart poll, and the check counts such a node as silent.

An internal review of that fix found that a member which is cut off from its peers counted too, so `remove` of another stopped the chain. An `add` that was meant to undo it then succeeded, while the removal
was still to commit. A member that knows no leader now counts as silent (`TestAMemberThatIsCutOffFromItsPeersCountsAsSilent`), and no change is called done while another is in the log.

## Cost

`GetNode` has one more field.

## Tests

`TestANewcomerThatCannotVoteIsNotAdded`, in `test`.
