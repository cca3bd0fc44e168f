# How much disk does a chain need, and who says so?

**This still holds.**

## The problem

A chain of 4 million accounts on disks of 20 GB confirmed 259,529 fares that it could not post, since the reserve for exits was larger than the disk. One of 40 million would have shut its gates with 180 GB free.

## What an exit writes

In `TestTheReserveIsWhatEveryExitWritesAndALittleMore`, 4,000 riders exit and claim on a real node. It keeps **1,057 bytes** for each, of which 524 are the claim with its 12 hashes.
At 40 million a proof has 26, which makes 1,505. We had guessed that 2 KiB was several times too much. It was a third too much.

| Change | Gain at 40 million idle accounts, by arithmetic, each on the one before |
| --- | --- |
| As it was | 139 GB to take a batch |
| The margin above the reserve is half of it, but at most 4 GiB. It is for forced requests, whose rate does not grow with the accounts | 97 |
| One exit for an account, since a second one is rationed or follows a payment that is counted. A claim by the depth of its proof. About 130 bytes to spare | 80 |
| At level 2, two copies of the recent blocks in Raft's files, and not three | 76 |

At 4 million it fell from 29 GB to 17. More would need shorter claims, which is a change of the protocol.

## Saying so

`kestrel init` prints a table. A base node's disk is the reserve's own sum. The other figures are the advice of `docs/performance.md` for 4 million accounts, with 540 bytes of memory and 150 of snapshots for each account more or less.
Those were not measured at other sizes, but for a base node ([192](192-writing-a-block-once.md)).

A table is no guard, so a base node also refuses its very first start if the disk could take no batch. No later start is refused, since exits must go on.
