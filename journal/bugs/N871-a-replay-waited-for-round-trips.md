# N871: Over three sites, `kestrel replay` mostly waited for round trips

## How it showed

`promisecheck` gives the replay a minute. Seed 7907 broke that on a starved machine ([790](../incidents/790-one-round-trip-and-images-tried-from-outside.md)), and so did seed 8702, with 7,264 blocks. From a file the same chain took 9 s of processor time. No answer was wrong.

## Cause

It was the product, and not only the machine. Since [N313](N313-an-old-disk-serves-abandoned-blocks.md) a base node asks its group before it gives each block, and the replay had only nine on their way.

## Fix

It has 33 on their way. On one cluster with sites 15 ms apart and a crowded machine, 1,640 small blocks took 18.4 and 21.7 s before, and 6.9, 8.2 and 9.0 s after, in turn. The replay can now hold 24 more blocks in memory.

A subscription would ask the group once. But it retries a block that does not follow from the last, where a replay must say `mismatch`. The header by which peers skip the question would bring N313 back.

## Test

`promisecheck` says how long the replay took. Its limit stays.
