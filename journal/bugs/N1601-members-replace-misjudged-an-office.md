# N1601: `members replace` said that an office was of another chain

The review that found [N1600](N1600-no-gate-reaches-a-replaced-office.md) ran `kestrel members replace office:0 office:1`, and got `wrong_chain`.

## Cause

`Replace` checked the newcomer's number in its group before it asked whether the role has a group. Gateways and followers fared the same.

## Fix

It asks that first, and ends with a usage error, as the other `members` commands do.

## Test

`TestOnlyAMemberOfAGroupIsReplaced`.
