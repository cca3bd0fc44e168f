# N104: The runbook's check before a vouch passed a stale survivor

## How it showed

The runbook said to compare the surviving base node's height with a follower's. In an internal review of the operator's tools, a power cut took two base disks, and the survivor was 98 blocks behind.
The restarted followers showed block 1, so it looked more than current. The steps for `--regroup` gave the same advice.

## Cause

A restarted follower shows its last checkpoint. And any node can have been cut off together with the survivor, so no height in `kestrel status` is an upper bound.

## Fix

While no base node serves, `kestrel status` says either that some node has seen a higher block than the best base node, or that the heights cannot show that node to be current.
The runbook goes by what Prometheus recorded while the chain ran, and says to treat the survivor as a backup if there is no such record.

## Cost

None. Nothing that is left can prove what the lost disks held, so a vouch is still the administrator's word. The query for Prometheus has not been run.

## Could anything prove it?

No. Cut the survivor and every other node off from two base nodes, which are a majority. In one history those make 100 more blocks and tell a rider of them, and in the other they make none. Then lose both disks.
All that is left is the same in both, so archives, followers and the sequencer's log can only ever show that the survivor is behind.

## Tests

`TestHeightsNeverShowThatASurvivorIsCurrent`.
