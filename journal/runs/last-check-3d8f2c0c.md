# The last check, at 3d8f2c0c

An internal review ran it on 32 cores. Other tests overloaded the machine as it began, to a load average of 800 to 1,200. Scripts that set no scene then were run once more. The records were not kept.

| Check | Result |
| --- | --- |
| `promisecheck -faults single`, seed 919101, and `sites`, 918102, both overloaded | Both broke 54 ([N1651](../bugs/N1651-a-payment-that-was-not-sent-was-charged-later.md), since fixed) and 56, which is a time limit. The first broke 59 and the second 101, with waits of up to 3.2 s |
| `-faults all`, 919103 | 58 broke: two downloads of the chain ran into the checker's limit of a minute. That is probably the load, and was not confirmed |
| `-faults all`, 919104 | **107 broke once in 430, and is not explained.** An honest rider was told `shut: outcome_unknown`, and was not charged. Her ticket was later than both losses of the sequencer's disks, and came just after an appointment, a reorg of 39 blocks and a partition. Some stories also never ended |
| `-faults all`, 919105 | Every promise that it checked held |
| The 84 scripts of the reported bugs | 80 pass, and 83 controls. Those of N1240, D3 and J2 show their bugs. That of the repaid debt cannot set its scene, since the office wants a signed question. A copy that signs it passes, as does its control |
| `drill offline --scale 0.03` | Every promise held. Under the overload its backlog had not drained |

Earlier, at `c455384b`, `-faults all -seed 918103` held in all 101 promises that it checked, and `single` with 918101 in all of its own. `sites` with 918102 broke 101 once, while builds shared its cores.

The breach of 107 may be a ticket that was signed in the last of the 296 blocks of doubt after a loss, and shown just after them, which a gate keeps out by design. The heights fit that, but no log was kept to show it.

## At 1999da75, on a quiet machine

Whoever wrote the last fixes ran these.

| Check | Result |
| --- | --- |
| `promisecheck -faults single -seed 919101` | 93 held. **59 broke** in 1 fault of 15: a fare waited 1.0 s while a base node was paused |
| `-faults sites -seed 918102` | 93 held. **101 broke** in 2 faults of 17, with waits of 1.7 s and 0.7 s |
| `drill reorg` and `drill exodus` at full size | Every promise held, and every speed target was met |
| `drill outage-fallback` at full size | **Failed: 49,299 of about two million taps got no verdict,** some of them after the sequencer had caught up. The audit found no violation, all 200,000 forced requests ran once and in order, and every confirmation became final. The first confirmation came after 4.27 s. It was run once, the cause was not found, and it has no marked test. It passed at `161837a`, and N1680's fix touches this path |

The slow fares of `promisecheck` each had a verdict. **The waits are not explained, and have no marked test.** The longest of each run, and that of the earlier run of `sites`, came 54 to 59 s after its start, so the cause may be something that the run does then, and not the fault.

The simulation ran 13,000 new seeds from 54,000,000 and 54,100,000, of which 6,000 were after the last change to the sequencer. 54101301 and 54104923 fail as [N1100](../bugs/N1100-a-refusal-of-one-attempt-does-not-bind-the-queue.md) says, and did so before these fixes.
