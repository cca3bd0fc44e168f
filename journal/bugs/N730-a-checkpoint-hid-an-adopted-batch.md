# N730: A checkpoint hid an adopted batch, and the float paid its fares again

## How it showed

A seed of the simulation, once a change to staging had reshuffled them. The replicas came back on old disks, adopted a posted batch that had their own unsealed fares, and were cut off before the rejoin ended.
After that outage the leader skipped to a checkpoint. It then sealed those fares again. Each failed as `nonce_used`, and the float paid the guaranteed one's payee a second time (P12). No rider paid twice.

## Cause and fix

An orphan's request is left out if the records have it, and those follow from the pending batches. The checkpoint made the adopted batch final, so they no longer did.
A rejoin now keeps the batches that a checkpoint passes while it has orphans, and leaves out what those have run.

To count the rejoin as blind would have been one line. But that drops every orphan whose try is used, and so the guarantee of one that a forced request had overtaken.

## Test

`TestACheckpointThatPassesAnAdoptedBatchDoesNotGetItsFarePaidTwice`.
