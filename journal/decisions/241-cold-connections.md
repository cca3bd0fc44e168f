# 241: What can be done about connections that are never in the cache?

**This still holds.**

## The problem

In the profile of [240](240-what-the-edge-costs.md), some thirty functions took 0.3-0.5 µs a tap each, among them `xorNonceAEAD.Overhead`, which returns a constant. That is one miss on this machine.
A gate sends five to eleven taps a second, so nothing of its connection is still in a cache. And each object is found through the last: the socket, the line, its frames, TLS, its keys and its buffers.

## The options

| | |
| --- | --- |
| One flat record for each connection, with TLS records of our own | Not built. It would be home-made cryptography |
| Huge pages | At most 1 µs in a gateway: 39.5-40.2 with, and 38.9-41.3 without |
| **Note where a connection's objects lie, and prefetch them all while the one before is served** | The generator from 37.5 to 33.3 µs, and the gateways from 41.5 to 38.9, in one run each. The gateways' later runs took up to 41.3, so their gain is 1-2 µs at best |

## The choice

`internal/kit/warm` keeps the addresses as numbers. Go's heap does not move, and a prefetch of a stale address does nothing, so a footprint can be wrong and never harmful. It takes 1.2 KB for each of a gateway's lines.
TLS's keys are found by reflection, by the names of three private fields. It reads pointers and no key. A test fails if the keys are no longer found. Only amd64 has the instruction written out.

**A wrong guess:** adding up the misses promised 10 µs in the generator and 5 in the gateways. The prefetches themselves take 1.5 µs in each, probably in walks of the page tables, and the insides of maps are out of reach.
So are the kernel's own misses, which are now the larger part. [280](280-how-near-the-edge-is-to-its-floor.md) later found that most of the prefetches had no effect.
