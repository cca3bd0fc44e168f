# Would smaller nonce gaps let `soak-lanes` pass?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

`soak-lanes` allows a node 10% more memory than in its first five minutes, and three roles missed that ([D13](../bugs/D13-p9-and-p10-were-never-shown-at-full-size.md)).
Profiles had put much of the growth in the gaps among plain nonces. Each request that a full mempool turns away leaves one, of 16 bytes in every copy of the state.

## Options

A window with few gaps is now a string of varints, at about 2 bytes a gap, as those of orders already were. A wide one is changed in place, as before. No format changed.

Each row is one run of `drill soak-lanes --scale 0.1 --replicas 1`, on cores that were shared with heavy other work. The first is also from before the accounts' pages became columns.

| Growth in live heap, and in resident memory | Base node | Sequencer | Follower |
| --- | --- | --- | --- |
| 16 bytes a gap | **21.2%, 26.9%** | **12.2%, 21.3%** | **11.2%, 13.5%** |
| Packed below 32 gaps | **22.1%, 21.0%** | 7.0%, **12.1%** | 6.2%, 8.9% |
| Packed below 16, for only 10 minutes, and with later changes to the nodes | **19.6%, 39.3%** | 7.5%, **16.9%** | 3.3%, 8.7% |

Packing has a price, which an attacker can raise with nonces that are far apart. These are two runs each of 300,000 such payments, in processor time:

| The window | A payment |
| --- | --- |
| 31 gaps, packed | 850 and 1,690 ns |
| 15 gaps, packed | 500 and 720 ns |
| 32 gaps, in place | 130 and 150 ns |
| One of orders, at its own limit | 450 and 450 ns |

**So windows are packed below 16 gaps, as those of orders are.** A limit of 32 would have doubled the cost of the dearest block.

## What is left

We had guessed that gaps were half of a base node's growth too. Packing them made no difference to it that these runs could show.
Its heap steps up by 7 to 12% in the sixth minute alone, when the blocks that it holds are first all full. That leaves almost nothing for the next quarter of an hour.
