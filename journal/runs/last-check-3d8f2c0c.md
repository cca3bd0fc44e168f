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
