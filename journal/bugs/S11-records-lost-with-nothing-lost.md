# S11: `records_lost` with nothing lost

## How it showed

An internal review of a cluster's record saw it after a thief's batch, and with two disks of three spoilt. It also saw followers trail without saying so.

## Cause

`records_lost` means that the sequencer cannot tell, and in both cases it cannot.

- A batch that it never held is the same bytes, whether a thief sealed it or its own disks did before they went back.
- Two replicas can elect a leader and confirm a fare while the third hears nothing. Once their disks are spoilt, the third sees just what it would if they had not.

## What is left

No fix was built, since any rule that says `not_found` here says it of a lost fare too, which then opens a second gate ([B10](B10-the-sequencer-denied-what-it-confirmed.md)).
A mark in each batch, under a secret in the replicas' log, would tell a thief of the key alone. But it takes a new format of batches, and a group that was rebuilt and then gave way to older disks would pass for a thief.

A follower may trail by four blocks, or by 2 s on a faster chain, and none was seen beyond 8 s. Its answers name their height, and it denies nothing from a block that it has heard of. One that keeps up at the peak is two blocks behind, so with no allowance it would never answer. That stays.

## Tests

`TestAThiefsBatchIsNotTakenForLostRecords`, marked.
