# Where each bug stands

These are the bugs of `8ffac259`, what this journal had admitted by then, and what has been found since. Each state is from the bug's file in [bugs](../bugs), whose named tests were checked to exist, and were not run for this page.
`J15 (W4)` means that W4's file has J15 too. [The README](../../README.md#known-issues) describes what is open.

| State | Meaning |
| --- | --- |
| Fixed | The case that showed it is gone. Its file may still name a cost, or a rare remainder |
| Narrowed | Some cases are gone, and one is left |
| Tried and failed | A fix was built, and was undone or did not help |
| Not reproduced | Its file says what was tried |
| Argued only | There is an argument that no fix is possible, or worth its price, and none was built |
| Not reached | No fix has been tried |

## The bugs of `8ffac259`

| | Fixed | Narrowed, and what is left |
| --- | --- | --- |
| Sequencer, base chain and tools | S2 to S5, S7 to S10 | S1: N1100. S6: J4. S11: a thief's batch, and N1230 |
| Wallets and clients | W1, W3 to W5, W7 to W11 | W2: N562. W6: N1120, N432 |
| Gate and office | G2, G3, G5 to G13 | G1: N1361. G4: N661 |
| Pruning | R1, R2, R4, R6 to R8 | R3: J9. R5: N1121 |
| Pages | V1 to V9 | |
| Checks and documents | Q2, Q5, Q6 | Q1, Q3 and Q4, whose files list it |

## What the journal had admitted

| | |
| --- | --- |
| Fixed | A2, C16 as far as replicas stood still, J10, J13, J15 (W4), J16 (V7), J17 (W8), J19, J21 (W7), J26, J27, J28, J33 ([284](../decisions/284-a-whole-batch-at-once.md)), N327, N482 (S7), N520 (N1102), N582 (V7), N771 |
| Fixed, and its case not run again | J12 (S6), at its rate; N580, on macOS |
| Narrowed | B10, C12, J1, J2, J5, J6, J7, J8, J18, J20 (S10, J3), J30, J32 (G9), J45 (Q5), J46 (Q4), J49 (Q1), J50 (Q1), J51 (Q2, Q3), J52 (Q4), N112, N314, N432, N462 (Q3), N476, N562 |
| Tried and failed | D3, D14, J3, J4, J14 (S11), J47 (Q1), N661, N700 |
| Not reproduced | J11, J22, J24 (J3), J31, J35, J42, J48 (Q1), N940 (N1001), N1001. Nor was the lasting collapse of J23 (J3), whose waits are as long as ever |
| Argued only | J9 (R3), N102, N104, N411 (N1240), N731 (Q1). The arguments of B8, N400 and N480 have had no second reading, nor has N581's that `--new` pays afresh each time |
| Not reached | D13, whose `lockout` was run only at up to a tenth, where it missed one limit. J39's 20,000 seeds. N642 (N1526) was reproduced, and no fix was tried |

These were left aside: waits at national rates (J25, J29, J40, J41, F29), a missing feature (J43), what could not be run (J44),
and what [is not defended](../../SECURITY.md#what-is-not-defended) (B6, C5, J34, J36 to J38, N300, and C16's stolen keys).

## Found since

| | |
| --- | --- |
| Fixed | N1101, N1102, N1122, N1123, N1140, N1150 to N1158, N1160 to N1164, N1200 to N1209, N1220, N1241 to N1246, N1250 to N1255, N1270 to N1278, N1290, N1291, N1310 to N1327, N1330, N1350, N1352 to N1357, N1365 to N1367, N1370 to N1378, N1390 to N1398, N1410 to N1412, N1430 to N1437, N1470 to N1478, N1480 to N1484, N1500 to N1502, N1520, N1521, N1523, N1527, N1540 to N1542, N1544, N1545, N1580 to N1585, N1600, N1601, N1604, N1640 to N1648, N1650, N1651, N1662 to N1667, N1670, N1680, N1681, N1690 to N1692, N1694 to N1696 |
| Fixed, with no lasting test | N1450, N1602 |
| Narrowed | N1100, N1120, N1121, N1240, N1351, N1358, N1360, N1361, N1485, N1525, N1543, N1603, N1649, N1660, N1661, N1668, N1669 (the last four leave N1671) |
| Tried and failed | N1230, N1522, N1524 |
| Argued only | N1362, N1693 |
| Not reached | N1526 |
