# N313: a base disk of a lost history serves its abandoned blocks until it halts

This is open.

## How it showed

An internal review of [N311](N311-a-lost-history-outranked-the-group.md) vouched for a survivor that lacked 120 blocks, let the group cut its log, and then started a lost machine on its own disk, which the runbook says not to do.
It gave the group's tip and its own old blocks, and `kestrel status` through it said `final` of a transfer that the chain lacks. It halted after 3 to 5 s, with 12,000 to 20,000 empty blocks to fetch. On a busy chain that would take far longer.

## Cause

A snapshot is compared only with the archive's block at its own height, which this archive lacks. The blocks below the gap are served though nothing links them to the tip, and the backfill reaches them last.
A node also serves its fixed blocks before it has joined.

## Fix

None has been tried. A node could serve nothing below a gap, or after a start, until a peer has borne out the newest block there.

## Tests

`TestABaseDiskOfALostHistoryServesNoAbandonedBlock`, in `test`, is expected to fail.
