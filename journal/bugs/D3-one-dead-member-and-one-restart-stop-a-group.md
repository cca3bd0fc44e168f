# One dead member and one restart stop a group until a person acts

This bug is open.

## How it showed

The review of c93af6f found it.

With one member dead, another was restarted cleanly, and waited for it. On the base chain that stops every exit.

## Cause

A member cannot know whether its disk is an old one, so it waits for every peer.

## Fix

None has been tried. A group that has a majority could commit that a member long silent no longer counts. No rule can help if the restart comes before that. The remedy meanwhile is `kestrel members excuse`.

## Tests

These are expected to fail:

- `TestOneDeadMemberAndOneRestart`, in `test/operating_test.go`
