# J31: four stalls under load were never explained

Not reproduced, and nothing was changed. There is no test.

## How it showed

| Measurements saw | What is known |
| --- | --- |
| [All nodes wait in their writes together](../decisions/312-the-rush-hour-with-cores-to-spare.md#the-national-runs-stalls), twice | They shared one disk, which took 120 MB a second |
| [13 s of overload](../decisions/286-what-stops-the-rush-hours-rows.md) | Other programs kept the disk and the other cores busy |
| [A drill start 54 s late](../decisions/304-what-a-fare-costs-the-office.md) | Nothing |
| [A bench that did not end](../decisions/226-where-a-taps-wait-goes.md#old-and-new-in-turn) | It was stopped after 400 s, where others took 350. Its cores had waited 2,734 s for their host |

## What was tried

`kestrel-lab bench --gates 500 --duration 240s` ran at `dfbdb448`, on three cores of a busy machine, and on ext4 with `discard`.
Beside it another program synced 4 KiB every 10 ms, so that a slow disk could be told from a stall of Kestrel's own.

| Accounts, taps a second, seed | Longest wait | Sent late by, at most | Longest gap between blocks | The other program's syncs over 100 ms |
| --- | --- | --- | --- | --- |
| 4,660,000, 5,000, 4451 | 137 ms | 100 ms | 2,026 ms | 1 of 40,039, of 217 ms |
| 10,000,000, 12,000, 4452 | 3,451 ms | 2,811 ms | 2,027 ms | 0 of 49,832 |

Both ended, and were `ok`. The second was short of cores, and for a while shared them with tests: most of its waits passed before the load generator had sent the tap.

The nodes wrote under a third of what they did in the first stall, so this is weak evidence. That one needs 32 quiet cores, with such a program beside it.
