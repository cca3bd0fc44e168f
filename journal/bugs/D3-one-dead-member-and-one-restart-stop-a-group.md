# One dead member and one restart stop a group until a person acts

This bug is open.

## How it showed

The review of c93af6f found it.

With one member dead, another was restarted cleanly, and waited for it. On the base chain that stops every exit.

## Cause

A member cannot know whether its disk is an old one, so it waits for every peer.

## Fix

One was built, and has not been kept. The remedy meanwhile is `kestrel members excuse`.

A leader committed that a member silent for 10 s was excused. From then on that member got no entry and was in no majority, so a restart did not wait for it, and it was taken back as soon as it spoke.
A model with the real restart rule, and old and empty disks, lost nothing for three members or five.

But if the excused member returns while another is down, nobody can take it back. So the rule counted it again once an administrator had excused that other one, which the model did not cover.
An internal review on real processes did so for a member that was only frozen. That one woke, still holding that the first was excused, and a backup of the third joined it alone. Final blocks were replaced.
The same steps lose nothing today, so it is the worse bug.

Left to try: the same rule with no such override, or with one that a woken member cannot bear out. No rule can help if the restart comes before the excuse is committed.

## Tests

These are expected to fail:

- `TestOneDeadMemberAndOneRestart`, in `test/operating_test.go`
