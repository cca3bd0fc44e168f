# N342: a backup of a lost history hid newer members

## How it showed

An internal review of an unmerged fix for D3 put one node of five on a backup from a history that the group had abandoned. The group had since gained two members, at lower
log indexes than the backup's last change of members. The node did not poll those two, and helped to elect a log that lacked final blocks.

Without that fix it takes an administrator's change of members in the lost history. A test in `internal/raft/core` showed it: the restored member joined without members 4 and 5, and a term had two leaders.
The review's script relies on the unmerged fix, and was not run again.

## Cause

The poll believed the committed membership with the highest index, and an index says nothing across histories. The member also passed that membership on, so a sound one that restarted beside it took it over.

## Fix

The rule keeps the answer with the best log on its disk, its own included. If that log lacks the membership with the highest index, both count: polls and re-polls wait for the members of both,
and for those proposed after either, and a majority means most of each. The member passes on the best log's as committed, and its own disk's only as proposed. This is invariant 12 of package `recovery`.

The review suggested waiting for the members of every recovered answer. But a recovered peer may only be behind, and name a dead member that has been removed. If it needs the restarting member in order to catch up, that wait never ends.
Within one history the best log holds every committed membership, so such a peer disputes nothing. Across histories the best log is of the one that went on, by invariant 11 ([N311](N311-a-lost-history-outranked-the-group.md)).
It need not be a recovered member's, or a sound member that is still polling would take the wrong membership over.

This rests on invariant 11, and so on its clocks. A lost history that outranks the group is not helped by it.

## Cost

No format changes. A member on such a backup waits for the members of both histories. As before, one that only the lost history names has to be excused if it is gone, also at a peer that polls meanwhile.
A member whose old disk is the best one left now waits for that disk's members too, even if a partly refilled peer tells of a later membership.

## Tests

`TestABackupOfALostHistoryHidesNoMember` in `internal/raft/core`, and `history_test.go` in `internal/raft/recovery`. All fail without the fix, except
`TestARecoveredPeerThatIsBehindBringsBackNoRemovedMember`, which guards against the endless wait. `lab/recoverymodel` has one history of memberships, and does not cover this.
