# 017: The first drills found slow reorgs, endless snapshots and a starved backlog

All figures are from one 32-core machine that was busy with other work, and from single runs. They show what changed, and are
not the drills' results: those are in `docs/drills.md`.

## Getting through the waits

An outage is an hour of nothing and a minute of recovery, and only the minute needs 2 s blocks. But the block time is part of the
chain's identity. We could have replicated a second, adjustable pace, with a new command and a new field in the snapshot. Instead an
administrator of a development chain asks for one block at a time. That adds no state, and the caller can wait for the followers
between blocks, which matters: a chain that outran the fallback posters would leave everything to the last call, and test the wrong thing.
The workload's clock skips a block time with each, so one workload serves for the real hour and the hurried one. A full-size outage
takes some three and a half minutes.

## A reorg spent its time counting

Entry 009 measured 4.6 s for a 40-block reorg in a mass exit. In a profile of `BenchmarkReorg`, with a million
burns and a million claims in the 40 blocks, the rules took less than a quarter of the time. The orphans went
through a pool, whose maps of IDs and owners exist to enforce limits that orphans are exempt from. Each was counted in and out again,
and the owners alone took another quarter. And a shuffle sorted all two million at once, by a 32-byte hash.

Orphans are now a plain list, and a shuffle sorts each block's share by the hash's first 8 bytes, which gives the same order.

| Orphans | Before | After |
| --- | --- | --- |
| mined again | 5.2 s, 1.5 GB allocated | 2.7 s, 0.8 GB |
| shuffled | 8.0 s, 2.0 GB | 4.8 s, 0.9 GB |

What is left is mostly cache misses in running two million transactions under all the rules, which is what a reorg is. We did not
take the shortcut of keeping the old tip's state when everything is mined again in place: it would be a second way to make a block.
So a reorg that mines that many again still delays a block. No real exit has so many, since a burn and its claim are at least 128
blocks apart, but a million claims is half of it. The `exodus` drill's reorg drops its orphans, which is cheap for the ledger and the
hardest case for riders, who must all claim again.

## Snapshots never stopped

A base node's snapshot holds the 40 newest blocks, and a million claims are 800 MB. A snapshot was due after every 256 MiB of log,
which claims fill in seconds. In the first full `exodus` one node saved five within 31 s, taking 3.3 to 6.7 s each, on a disk
that it shared with its peers. Raising the interval for everyone would make every restart replay more batches, signatures and
all. So a snapshot that is larger than the usual interval now postpones the next until the log has grown by its size, and the blocks
are encoded through one buffer. A snapshot takes as long as it did, in the background, and there are fewer.

## The backlog queued behind the taps

The sequencer took queue entries 2,048 at a time so as not to stall taps, and seals no batch until it has them all. After an outage
that is 94 steps, each a replicated command that waits behind the taps that have piled up at the gates. With D = 2,400 its first
batch landed after 9 blocks, against a target of 5, and the backlog was gone after 11. Steps now double, up to 32,768, while a backlog
lasts, and the next run took 3 blocks for both. The machine's load was about half as high in that run, so the change does not
deserve all the credit; that it makes ten steps of 94 is arithmetic.
