# 067: A cgroup or a watchdog to limit a node's memory in drills?

**This still holds.**

## The problem

A node that needs more memory than we advise must fail a drill, as it would fail on a machine of that size. Until now the drills only reported the peak.

## The options

| | For | Against |
| --- | --- | --- |
| A cgroup for each node | The kernel's own verdict, with sockets' buffers and dirty pages counted | It needs root or a delegated subtree, and differs between the two versions of cgroups. In a container or on a CI machine the hierarchy belongs to somebody else |
| `RLIMIT_AS` | No privileges | It limits address space, of which Go reserves far more than it uses: 5.9 GiB for a node with 3.1 resident |
| A watchdog on the kernel's high-water mark | No privileges, and no peak between two looks is missed | It does not see what the kernel holds for the node, and kills up to 100 ms late |

We built only the watchdog, so this is an argument and not a measurement. The nodes get the `GOMEMLIMIT` that they would give themselves in a cgroup: 85% of the limit.

## What it showed

`kestrel drill lockout --replicas 1`, on a busy 32-core machine:

| Scale | Blocks | The largest live heap in the progress lines | Peak resident |
| --- | --- | --- | --- |
| 0.1 | 500 ms | 1.4 GiB | 3.3 GiB |
| 0.2 | 1 s | 2.6 GiB | 5.8 GiB |

So the 8 GiB that we then advised could not hold at full size. At a tenth, the bytes of the blocks that a reorg can reach were a third of the heap, and their decoded forms another sixth.
[How much memory a base node needs](061-base-node-memory.md) has the answer.

## What the soaks compare

Resident memory follows the collector's worst moment, and the live heap is known only at each collection. A leak shows first in the second, and a machine dies of the first,
so both must keep within 10% of their peak in the first five minutes.

`soak-lanes --scale 0.05 --block-time 1s --duration 9m --replicas 1`, before the sequencer's and the base node's last changes, and built with cgo:

| | Live heap | Resident |
| --- | --- | --- |
| Base node | +5.1% | **+10.2%** |
| Sequencer | +4.7% | +6.9% |
| Gateway | +0.1% | +0.0% |
| Follower | +7.7% | +9.2% |

That run failed. We did not prove the cause. Two things are known to creep, each up to a bound: every request that the pool evicts leaves a gap in a rich account's nonces,
and a claim gains a hash each time the burn log doubles.
