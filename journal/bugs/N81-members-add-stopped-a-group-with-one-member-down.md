# N81: `members add` stopped a group that had one member down

## How it showed

An internal review of the operator's tools found it, on real processes. With one member of three down, it started a fourth node and added it. The command said that it had worked, and the group stopped:
on the base chain that is every exit. The runbook promises that such a change is refused.

## Cause

The check of [D4](D4-the-way-out-of-a-wait-for-a-dead-member-misled.md) counted every node that answered as running. A newcomer that starts while a member is down waits for it in the restart poll, and gives no vote.

## Fix

A node says whether it is in its restart poll, and the check counts such a node as silent.

An internal review of that fix found that a member which is cut off from its peers counted too, so `remove` of another stopped the chain. An `add` that was meant to undo it then succeeded, while the removal
was still to commit. A member that knows no leader now counts as silent (`TestAMemberThatIsCutOffFromItsPeersCountsAsSilent`), and no change is called done while another is in the log (`TestAnAddIsNotDoneWhileTheRemovalThatItUndoesIsPending`).

An internal review of the fix found that `add` still stopped either group if a member heard its peers and could not reach them. It knew a leader, so only the newcomer, which polled for it, counted as silent.
Adding to an odd group raises the majority, and a leader shows only that the old majority is heard. So `add` now refuses there until the newcomer has ended its poll (`TestWhichNewcomersAreAdded`).

## Cost

`GetNode` has one more field. An `add` to an odd group, straight after the newcomer's start, may have to be run again.

## Tests

`TestANewcomerThatCannotVoteIsNotAdded`, in `test`.
