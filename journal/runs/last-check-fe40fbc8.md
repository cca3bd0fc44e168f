# The last check, at fe40fbc8

An internal review ran it on 32 cores. **It is incomplete, and found one fault that it could not explain.** [Incident 456](../incidents/456-promisecheck-did-not-settle.md) does.

| Check | Result |
| --- | --- |
| `promisecheck`: `single` (seed 918101), `sites` (918102), all faults (918103 to 918105) | **No verdict.** Four runs, including both on a quiet machine, did not settle in three minutes: a poor rider's tap still got `busy`. All five were stopped before they were judged. It is not known whether the sequencer or the check is at fault |
| Another checker's record, seed 918106 | Promise 28 broke once. Its cause was not traced, and may be N1524 or N1100. At rest, 9 unpaid taps got `busy` and 2 `outcome_unknown` |
| The 84 scripts of the reported bugs | 81 pass, and 83 controls. Those of N1240 and D3 show their bugs. That of the repaid debt set no scene, nor did a copy that signs its question |
| `drill offline --scale 0.03` | Passed. The books and the chain both have 302,794.25 |
| The three disasters at full size | `reorg` was stopped after 82 s, and the others were not run |
| The simulation, 5,500 seeds from 53,000,000 | 53000121 fails: at level 1, after lost disks, a dropped payment is called `records_lost` |
| The simulation at `94b20cf9`, 8,000 seeds from 52,001,000 | Five fail: N1527 and N1585, since fixed, and N1100 three times |
