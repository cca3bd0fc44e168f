# N32: A backup could revive its old group with a machine that had been removed

## How it showed

The random histories of [A13](A13-raft-disks-lost-in-turn-and-histories-with-an-administrator.md) found it. A member's backup was from when the group was members 1 and 2.
The group had since become 1 and 3, and machine 2 had been emptied and still ran. Restored, and with member 3 out of reach, member 1 went on with machine 2, without a committed entry.

## Cause

A member believed the membership on its disk if the former members that answered knew no better. Only a minority of the present members' disks is bad, but nothing says that of a former membership.

## Fix

Most of a membership held the change that replaced it, and a member that has recovered has forgotten nothing. So each answer to a poll now says whether its sender has recovered.
If those who have not said so are no majority, somebody would have told of a change. Otherwise the poll also waits for every machine that `cluster.json` lists and has not retired, which includes the present members.
Base nodes now leave the retired out of that list, as the sequencer's replicas did.

The first attempt asked this only of the committed membership. The new search below broke it in four changes, through a membership that the one sound member knew only as proposed. So it is asked of those too.

Always waiting for every listed machine would be shorter, but then a machine that is listed and not yet started would hold up each ordinary restart.

## Cost

When most members restart together, or one of three restarts while another is excused, they wait for any machine that is listed, not retired and not running. That is one which has yet to be started,
or was removed and not retired. On the base chain the wait stops every exit. The nodes name the machine, `kestrel members excuse` ends the wait, and retiring it prevents the next. `remove` says so.

An answer to a poll is one byte longer, within version 3 of the peers' messages, which has not been released.

## What is not covered

The list is read at the start, and must name the members of that moment. A node that gets an old `cluster.json` back with its old disk cannot know of them, so the runbook says to put back `data/` alone.

## Tests

`TestABackupDoesNotReviveAGroupWithAMachineThatWasRemoved` on the core, and `TestRandomHistoriesWithAnAdministrator`, which now gives bad disks to machines outside the group too. Without the fix, seed 633 of a group of three fails.
`TestNoBackupJoinsWithoutTheLastChangeOfMembership`, in `lab/recoverymodel`, runs the real poll after every series of up to four changes among four machines, or five with `-deep`.
For the cost and its remedy: `TestMachinesOutsideTheGroupAreAwaitedOnlyIfMostMembersMayHaveForgottenThem` on the rule, and `TestAfterAPowerCutAGroupWaitsForAListedMachineAndNotForARetiredOne` on real processes.
`TestMembershipChanges` restarted a group with its removed members still listed, which is the case that must now wait. It retires them first. Before that it restarts each member in turn with them still listed, which shows that the log's members override the list.
`TestAfterThePollItsContactsAreTheMembers` now has its peer answer that it has recovered, since otherwise the poll would wait for the removed member, which is listed. What it checks is unchanged.
For the same reason `TestRunbookTooManyBaseMachinesWereRetired` now starts the second machine that it lists.
