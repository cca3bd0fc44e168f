# N443: replace by a member shrank the group

## How it showed

An internal review of the operator's tools ran `kestrel members replace sequencer:0 sequencer:1`, where the second was a member already. It reported success, and left a group of two.

## Cause

Adding a member again does nothing, so that the command can be run twice.

## Fix

The removal is refused as `forbidden` if the leader has both nodes as members, which no earlier try can have brought about. The dead node has been excused by then.

## Cost

Whoever has added the new node by hand must finish with `remove`, as the refusal says.

## Tests

`TestMembersRefusesADeadLeaderAndANewcomerThatIsAMember`.
