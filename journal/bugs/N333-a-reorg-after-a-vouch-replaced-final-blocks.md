# N333: after a vouch that lost nothing final, a reorg replaced final blocks

## How it showed

An internal review of the runbook lost two base disks, and vouched for a survivor that lacked 52 blocks. The runbook says that nothing final is lost then.
A reorg of 40 was accepted, and replaced 26 blocks that had been served as final. The replicas and the follower halted.

## Cause

A reorg's reach is counted from the tip, and the tip had fallen.

## Fix

A base node that is vouched for, or regrouped, notes that in its directory, and says so in its next attestation. From then on the group refuses any reorg that would replace a block that it had at that point.
The node takes no order of a reorg itself until the log has this.

Two short windows are left. The node may die between the vouch and its note. And a peer that replays the log faster than it does may put in an order that is given at that very moment, ahead of the attestation.

## Cost

For 40 blocks after any vouch, deep reorgs are `bad_reorg`. An Attest command and a snapshot have one more field, within their present versions. An older build stops at it, and says so.

## Tests

`TestRunbookNoReorgReachesBehindAVouchOrARegrouping`, in `test`, and `TestAFenceHoldsOnEveryMemberAndThroughASnapshot`, in `internal/base`.
