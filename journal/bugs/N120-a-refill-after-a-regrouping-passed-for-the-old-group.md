# N120: After a regrouping, a member that restarted while it was filled passed for one of the old group

## How it showed

An internal review of the fix for [D4](D4-the-way-out-of-a-wait-for-a-dead-member-misled.md) emptied one member of a healthy group that had regrouped, and restarted it while it copied the log.
It waited for ever, and named the current disks as `formed apart`. The next restart of another member stopped the chain.

## Cause

The new group's log began with the old group's entries, so the start of it had the old bootstrap ID and members.

## Fix

No peer is sent that start. The survivor takes a snapshot as soon as it has applied the regrouping, and an empty peer begins from that, which is one durable step and has the new ID. The restart rule is unchanged.

A base node finishes a snapshot only once the members have agreed on its blocks. Our first attempt let a member be added before then, and the group of two could neither agree nor send it anything. So a change of membership waits for the snapshot.

## Cost

The first `add` waits for one snapshot. New machines get old blocks from the survivor's archive, as they do once any group has cut its log. No format changed.

## Tests

`TestAMemberThatRestartsWhileItIsFilledStaysInTheNewGroup` and `TestNobodyIsAddedBeforeTheNewGroupHasASnapshot`, on the core.
