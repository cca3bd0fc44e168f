# N485: a member of another release only looked dead

## How it showed

A tester in an internal review upgraded one member of a group from `c488182`. It waited for its peers, which were running, and advised starting or excusing them. Nothing named the two versions.

## Cause

[N450](N450-a-base-leader-that-could-not-be-sent-large-packets-kept-the-lead.md) raised the peers' version. A handshake of another version was refused, and logged only at the level for debugging.

## Fix

A node with a certificate warns, once for each member, and names it. The runbook says what to do, and that this release needs each group stopped as a whole.
`kestrel status` still shows only that the member waits, and a development chain with no certificates still logs it only for debugging.

## Cost

None.

## Tests

`TestAMemberOfAnotherReleaseIsNamedOnce`, in `internal/deploy`.
