# 298: How little of an ID must a replica hold?

**This still holds.**

## The problem

After [296](296-which-attempts-a-replica-keeps.md), a payment that was not final took 75 bytes of memory, against a goal of 60. The table of IDs had 56 of those.
[187](187-what-a-replica-keeps-of-a-payment.md) had rejected a shorter ID, since a payer who finds two payments that share one has the dearer confirmed for the price of the cheaper.

## Options

Only the last was built.

| | Bytes in the table | |
| --- | --- | --- |
| The first 24 bytes of the ID, and a position in 4 | 44 | Misses the goal |
| The first 20 | 40 | A pair takes only 2^80 hashes |
| **12 bytes that depend on a secret of the process** | 32 | Chosen |

With a secret there is nothing to search: each guess is a tap, and is right once in 2^64 times at best. By chance, a search of 16 million finds a wrong entry once in 2^72 times.
An admit would need the same attempt as well. The chain never sees a short ID, so no money depends on one.

The keyed hash is Go's `maphash`, which is not a cryptographic one. We rely on its input being a SHA-256, which nobody can choose.

Snapshots are unchanged. One in a rebase needs the whole IDs, so the job that stores them now hashes the batches again, on one core, and checks each against its short one.
[252](252-where-a-restart-goes.md) had put this design aside because it would still miss the goal. It did not count on the table of attempts going too.

## What it gains alone

`BenchmarkSteadyLoad` went from 75 bytes to 49, and from 871 MB of live heap to 763, in one run each ([299](299-bytes-disks-and-restarts.md)).
