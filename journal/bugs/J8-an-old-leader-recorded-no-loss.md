# J8: an old leader recorded no loss

## How it showed

[Decision 117](../decisions/117-disks-that-have-gone-back.md) admitted it. On real processes, with one replica of `a67a205` and two new ones all restored from copies, the old one was elected, and a confirmed fare opened a second gate.
With all three emptied instead, the gate stayed shut, since the chain held batches that they lacked.

## Cause

The new members told every peer of the loss, and joined without looking whether it had taken that in.

## Fix

They join only once every peer's answer shows that it has. Until then they name the members to upgrade.

## Cost

In the middle of an upgrade, a loss of most disks stops the sequencer until the old replica has the new program.

## What is left

Nothing. While most replicas were old they went on by themselves, as that release did. But no replica of `a67a205` runs beside today's any more ([572](../decisions/572-which-releases-run-together.md)).

## Tests

`TestCopiesDoNotJoinBesideAMemberThatWouldNotRecordTheLoss`.
