# N920: a gate preferred a dead gateway to a standby that had said `busy`

## How it showed

`promisecheck -faults sites -seed 564205` at `6cd7528d` broke promise 101 in 4 faults of 17. Some 1,200 fares waited over 450 ms, and a few got no verdict in 3 s, though the three elections that we read took 172 to 180 ms.
The cause was found in `internal/flow`'s simulation, which gave such waits. The real gates' messages were not traced.

## Cause

The sequencer tells some riders `busy` at every gateway. Their copies use up the gate's tokens, and may be all that its standby is sent. Two of them 4 s apart make that line lost.

When the first gateway then fell silent, every line was lost. So no tap could move without a token, and new ones went to the line whose last fault was oldest.
Since [N860](N860-an-election-made-every-gate-doubt-its-gateway.md)'s fix lateness is no fault, so that was the dead one, until a rider's time ran out.

## Fix

A line that is late with a ping counts as failing now. Its taps leave, for free, for a line that is lost only by its record. Such a line is also pinged as soon as any other: without that, one fare below still waited 942 ms.

| The longest wait in six losses of a site, with a tap at each gate every | 15 ms | 100 ms | 700 ms |
| --- | --- | --- | --- |
| `3ea9b2c2` | 188 ms | 616 ms | no verdict |
| `6cd7528d` | no verdict | no verdict | no verdict |
| with the fix | under 500 ms | under 500 ms | under 500 ms |

## Cost

A gateway that is full, and then silent for two timeouts, may get a ping that it did not get before. The budget bounds those.

## Test

`TestRidersWhoArePutOffKeepNoFareAtALostSite` in `internal/flow`, which made the table. There "no verdict" means none within 3 s, or by the end of the round.
