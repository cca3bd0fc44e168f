# One dead member and one restart stop a group until a person acts

## How it showed

The review of c93af6f found it.

With one member dead, another was restarted cleanly, and waited for it. On the base chain that stops every exit.

## Cause

A member cannot know whether its disk is an old one, so it waits for every peer.

## Fix

Groups have five members, and a restarted one joins once the others have committed a new entry without it ([570](../decisions/570-joining-on-a-fresh-entry.md)).
For three it is a stated limit, which no rule can remove: the group stops until the dead member returns or a person acts, and loses nothing.

For a while a member that stopped cleanly left a farewell with one peer, and then needed only a majority ([158](../decisions/158-a-restart-while-a-member-is-dead.md)). That could lose entries (N1362), and is deleted.

Three earlier attempts were not kept.

A leader committed that a member silent for 10 s was excused. From then on that member got no entry and was in no majority, so a restart did not wait for it, and it was taken back as soon as it spoke.
A model with the real restart rule, and old and empty disks, lost nothing for three members or five.

But if the excused member returns while another is down, nobody can take it back. So the rule counted it again once an administrator had excused that other one, which the model did not cover.
An internal review on real processes did so for a member that was only frozen. That one woke, still holding that the first was excused, and a backup of the third joined it alone. Final blocks were replaced.
The same steps lose nothing today, so it is the worse bug.

It was then built with no override. A second review put one member on a backup from an abandoned history, in which the survivor had been excused. That member did not wait for the survivor, and final blocks were replaced.
So a third version believed an excuse only from peers that run as recovered, and its model gained such disks. A third review had a backup of that kind hide two members that had been added since, with the same result.
That flaw is older (N342), but the rule made it far easier to reach. The third version also lets a woken member of an abandoned history and one backup go on by themselves, which takes two bad disks and for which we saw no fix.

Each loss needed a group that had once gone on from a survivor. No such rule can help if the restart comes before the excuse is committed.

A second reading of "no rule can prevent" finds it true of a machine that has lost power: its peers see the same as if it had come back on an old disk.
It is too strong for a process that crashes on a machine that stays up. Memory that outlives the process, and that no restore of a disk puts back, could hold where its log ended.
With a peer's word that it has met no later incarnation, that would serve as a farewell.

## A note that outlives a crash

We built that. Before it sent anything, a member wrote its term, the end of its log, its membership and its incarnation to a file outside its directory, with no sync. Peers named the incarnation that they had last met.
If one named the note's, within a farewell's life, the note served as a farewell. `TestOneDeadMemberAndOneCrash` passed, for both groups.

But every peer is then a keeper, and a farewell is safe because it has only one. On real processes we killed A, copied its disk and its note, as a snapshot of the whole machine would, and cut off B.
A started again, and mined 72 blocks with C. We killed both, put A's copies back, and let it reach B, which had met no later incarnation. They went on from block 21, and replaced block 30, which was final.
Without notes A waits for C. So it trades a stop for lost data, and was not kept.

## Tests

- `TestAnyTwoMachinesOfFiveNeedNoPerson`, and for the limit `TestOfThreeARestartWaitsForADeadMemberAndLosesNothing`, in `test/five_members_test.go`
- `fresh_test.go` in `lab/recoverymodel` and `internal/raft/core`
