# 803: 3,400 new seeds of the simulation found one gap in its judge

Issue 57 asks for 20,000 new seeds, and about 2,600 had run. These have [800](../decisions/800-who-answers-for-a-slow-leader.md)'s answers and [802](../decisions/802-how-long-to-wait-for-a-silent-leader.md)'s shorter wait.

| Commit | Seeds | Failed |
| --- | --- | --- |
| a2cbf13d8 | 1,800, from 800000 | None |
| c35546832 | 100 from 810000, and 1,500 from 811000 | 811546 |

That makes about 6,000, so **the 20,000 are not reached.** The rest would take about nine hours of one core: `go test ./lab/sim -run Seeds -first 812500 -seeds 14000 -timeout 0`.

## Seed 811546

The sequencer's key was stolen. An admit was confirmed with no guarantee, and never posted. Its rider forced the next try of the same order, which paid.
The sequencer later skipped to a checkpoint behind the thief's batches, and left the confirmation out, as P7's limit allows. The judge excused that.
When the same attempt came again, 107 blocks after its confirmation, it heard `spent`. That is true, but the judge's check of P11 did not know of the exception.

It now takes `spent` for a confirmation that has met that exception, if no batch of the fork runs it (f8d330f43). The seed passes, the product is unchanged, and an internal review accepted the change.
