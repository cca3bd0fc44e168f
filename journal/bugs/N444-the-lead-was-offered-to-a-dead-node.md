# N444: the lead was offered to a dead node

## How it showed

An internal review of the operator's tools ran `kestrel members lead` for a dead node. It tried for 30 s, during each attempt the leader took no proposal, and it ended with an unknown outcome.

## Cause

That change had no check.

## Fix

It is refused as `unavailable` if the node does not answer or is retired, before the leader is told.

## Cost

The administrator must be able to reach the node's API port.

## Tests

`TestMembersRefusesADeadLeaderAndANewcomerThatIsAMember`.
