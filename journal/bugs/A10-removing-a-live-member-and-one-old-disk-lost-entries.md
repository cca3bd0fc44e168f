# A10: Removing a live member, and one old disk, lost committed entries

## How it showed

The review of c93af6f found it.

Members 1 and 2 committed a command, and then the removal of member 1, while member 3 was behind. Member 2 came back from a backup,
which was the only bad disk. It and member 3 went on without the command.

## Cause

The departing member counted towards the commit of its own removal. So an entry could be left with one copy in the group, and the restart rule asks only members.

## Fix

A removal is committed only once most of those who remain hold it, and so everything before it. In an even group that was so already. In an odd one the leader
now ignores the departing member's acknowledgements from the removal on, its own included.

The same goes for its vote. Random histories found a term that only the departed member remembered after one bad disk, and that then had a second leader.

The group accepts nothing while a removal is pending. So the leader refuses one unless it has heard from most of those who remain within an election timeout.

We did not keep the departed member in the re-poll instead. It is usually switched off, and it could never lead in order to hand the entries back.

## Cost

Removing a live member of three holds up commits until both of the others have caught up, and is refused while one of them is down. If one of those two dies for good
while the removal is pending, the group stops, as it would have a moment later. No format changed.

## Tests

`TestRemovingAMemberOfThreeAndOneOldDiskLoseNothing`, `TestARemovalWaitsForMostOfThoseWhoRemain`, `TestARemovalThatWouldStopTheGroupIsRefused`,
`TestTheVoteOfAMemberThatIsLeavingElectsNobody`, and `TestRandomHistoriesWithAnAdministrator`, in which groups shrink to two.
