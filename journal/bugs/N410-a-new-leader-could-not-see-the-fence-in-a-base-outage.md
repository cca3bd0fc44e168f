# N410: after lost disks, a failover in a base outage shut the gates again

## How it showed

An internal review of the last fix of [N313](N313-an-old-disk-serves-abandoned-blocks.md) wiped the sequencer's disks, waited until it confirmed again, and then killed two base nodes and the sequencer's leader.
Taps got `unavailable` until the base nodes were back, in 4 runs of 4. Before that fix they were confirmed within 0.4 s.

## Cause

Only a leader looked whether the fence of [N130](N130-a-lost-batch-undid-later-confirmations.md) was beyond a reorg, and it kept the answer in its own memory.
A new leader had to read a fixed header for itself, which a base node with no majority now refuses. That mattered until the fence was final, and in an outage nothing becomes so.

## Fix

Every replica looks, at each tip. A standby's machine need not hold the chain's batches, so the fixed batch counts only if the machine holds that very one: a lost batch with the fence's number opens no gate.

## Cost

For about 40 blocks after a loss, each replica reads one more header a block. An outage that begins between the block that fixes the fence and a replica's reading of that header
still finds that replica waiting, as it would a block earlier. So does one that begins within a block of a replica's replaying its log, which is much like [N411](N411-a-replica-cannot-check-its-queue-in-a-base-outage.md).

## Tests

`TestAFailoverInABaseOutageSoonAfterLostDisksKeepsTheGatesOpen`, in `test`, is the review's case, and fails if standbys do not look.
`TestALostBatchThatIsBeyondAReorgIsNotTakenForTheFence`, in `internal/sequencer`, fails if any batch of the fence's number will do.
