# J42: the formulas for memory had not been measured again

Found by reading [the runs behind them](../runs/memory.md), which were older than the changes to storage. No node has been seen above its formula, and nothing was changed.

## What was tried

The two runs of [J31](J31-unexplained-stalls-under-load.md) had `GODEBUG=gctrace=1`. These are the largest live heaps of any node, in GB, beside [the formulas'](../../docs/bounds.md) constants and terms in A alone.

| | 4.66 million accounts | Formula | 10 million | Formula |
| --- | --- | --- | --- | --- |
| A base node | 0.75 | 1.98 | 1.55 | 3.90 |
| A sequencer replica | 0.76 | 1.74 | 1.52 | 3.08 |
| A follower | 0.81 | 1.17 | 1.81 | 2.06 |
| A gateway | 0.11 | 0.20 | 0.12 | 0.20 |

No node had over 2.4 GiB resident. The follower is nearest to its formula, so measure it first at a larger size.

Under the attack of `drill lockout --scale 0.1 --replicas 1`, a base node had at most 2,297 MiB resident. The largest live heap that the drill printed was 1,078 MiB, and the formula gives about 1.4 GiB for a tenth of each lane.
That run failed for one late header, as D13 says.

## What is left

The table's column "Against any input" is still arithmetic. Full lanes at full size are [D13](D13-p9-and-p10-were-never-shown-at-full-size.md), which has the only test. An office was not measured.
