# J35: floods once delayed blocks

[Incident 070](../incidents/070-denial-of-service-on-exits.md) and [a run of `hostile`](../runs/drills.md#hostile) saw blocks up to 3.6 and 8.5 s apart, once each, on older code. Neither cause is known.

Not reproduced. At `a0d29113`, on three shared cores:

| `kestrel-lab drill` | The longest time between blocks |
| --- | --- |
| `hostile --scale 0.05 --block-time 1s --seed 4100` | 1.03 s during the floods, and 1.01 s while 184,000 bad signatures were settled |
| `lockout --scale 0.05 --replicas 1 --seed 4101` | 2.08 s, of 359 blocks of 2 s, with full lanes and 9.3 million forgeries |

Both stalls were at full size, so this is weak evidence. Nothing was changed. The limits that 070 found by reading were not tried.
