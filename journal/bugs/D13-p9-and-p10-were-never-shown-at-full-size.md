# P9 and P10 have never been shown at full size

This bug is open. Four causes of the lockout's misses are fixed. It now passes at 0.4 of the full size, and `soak-honest` at a half, on a machine that could hold no more. `soak-lanes` still fails.

## How it showed

The review of c93af6f found it.

In `drill lockout` all 10,000 riders were paid within the bounds, but 15 of 409 headers came late, and the flooded lanes were full in only 7 to 54% of blocks. Both soaks missed their limit of 10% growth.

## Cause

An internal review ran the drills with traces, heap profiles and the timing of each header. [Every run is listed](../runs/drills.md#on-a-shared-machine).

**The lockout.**

- Calls that waited for the tip held every turn, which made headers late and left the lanes short: [N380](N380-calls-that-waited-for-the-tip-held-every-turn.md).
- One goroutine had little time to spare: [N381](N381-one-goroutine-could-hardly-keep-up-with-full-lanes.md).
- Forged batches took the cores from the next block: [N382](N382-forged-batches-took-the-cores-from-the-next-block.md).
- A heartbeat held up a block that had been announced: [N383](N383-a-heartbeat-held-up-an-announced-block.md).
- The botnet read the burn log a page at a time, and had no claims at all for many blocks.
- Since [the reserve](../../docs/bounds.md#a-base-nodes-disk) was added, the drill needs far more disk than it writes. The reserve reached 60 GB by block 126. With 72 GB free, blocks took only 128 of each request from block 28.

**`soak-honest`** was level when its load was steady from the start. Its earlier misses were in runs that shared the machine, and a base node's memory follows the size of its recent blocks.

**`soak-lanes`** compares with five minutes in which the load is not yet whole. Claims fill their lane only after 140 s, and the botnet's second round of exits begins at about 280 s.
After that its nonce gaps go on growing, and so do the claims' proofs, by a hash each time the burn log doubles. [The formula](../../docs/bounds.md#how-much-memory-to-give) has all of these.
At 0.4 of the full size, from the fifth minute to the fourteenth, gaps added 80 to 90 MB to the base node, the sequencer and the follower alike, and the bytes of transactions 189 MB to the base node. The profiles showed no leak.

## Fix

N380 to N383. The botnet reads the burn log from its 16 addresses at once, which only makes it harder. No limit, workload or judgement of a drill was changed.

`lockout --scale 0.05 --replicas 1 --seed 4101` passed at `a0d29113`, on three shared cores. All 500 riders were paid, no header was late, and the base node took 1.3 GiB. That says nothing of the full size, or of the manual's table of memory (J42).
With `--scale 0.1 --seed 4453` at `dfbdb448` it **failed**: 1 header of 377 came after 2,570 ms, where 2,500 are allowed. All else was met, and all 1,000 riders were paid.
Its three cores also ran a compiler and tests, at a low priority. By their own times no two blocks were over 2,046 ms apart. The cause was not traced, and the run was not repeated.

With `--scale 0.15 --seed 7701`, after [771](../decisions/771-what-does-a-deposit-cost.md), it passed on a crowded machine: all 1,500 riders were paid, the longest of 376 waits for a header was 2,343 ms, and the base node took 3.1 GiB.
A mass exit through a relay has [a drill of its own](../decisions/772-how-fast-does-a-relay-get-everyone-out.md) now, which has passed with 10 of its 20 million riders:
`exodus-relay --scale 0.25 --block-time 500ms --count 10000000 --replicas 1 --cores 11 --seed 8231`, at `5a6dd19d`, once, in 14 minutes. Each was paid exactly once, though the relay was killed half way, and the base node took at most 3.1 GiB.
Its files were in memory, so that says nothing of a disk, and eight of its cores were shared at a load of 120 to 260. Both lanes took 14,700 a second, which would pay 200 million in **4 h 18,** against 3 h. Five of 1,623 headers were late, by 80 ms at most.

Left to try:

- `exodus-relay --replicas 1` as it is, with 20 million riders and its pace judged: 25 minutes on 32 quiet cores, and 34 GB of disk beside the reserve.
- `lockout` and `soak-honest` at full size, on 32 quiet cores with 150 GB free. They have not been run so since these fixes.
- For `soak-lanes`: a run at a quarter or more. With [gaps packed](../decisions/262-packing-plain-gaps.md) and [recent blocks on disk](../decisions/301-recent-blocks-on-disk.md), it still misses three of eight limits at a tenth, by 17 to 20% growth.
  Wide windows could be packed too, and a base node could allocate less for each call.
  Counting its five minutes from when the lanes are full would be a weaker test, and was not done.
- For `years`, whose second full run [missed one limit of twelve](../decisions/300-what-a-refill-leaves-behind.md#the-million-again): keep the index's memtables small during a refill.

What each needs at full size, with `--replicas 1 --cores 20`. The soaks' figures are ten times those of [runs at a tenth](../runs/drills.md#at-a-tenth), and the lockout's are from its earlier runs.

| | Time | Cores | Memory of the nodes | Disk |
| --- | --- | --- | --- | --- |
| `lockout` | 15 minutes | 32, and quiet, since it judges waits | 16 GiB | writes under 40 GB; 150 GB free, for the reserve |
| `soak-lanes` | 23 minutes | 10 for the nodes, and more for the botnet | 31 GiB, less what their limits squeeze out | writes some 100 GB; 170 GB free, for the reserve |
| `soak-honest --block-time 500ms` | 14 minutes, and four times that with 2 s blocks | 8 for the nodes, and more for the riders | 16 GiB | writes up to 44 GB, and the reserve |

## Cost

See the four entries.

## Tests

These are expected to fail:

- `TestTheLockoutAndTheSoaksPassAtFullSize`, in `lab/drill/full_size_test.go`. It needs `-full-size`, some hours and a quiet machine, so CI reports it as not run. It has not been run in this form.
