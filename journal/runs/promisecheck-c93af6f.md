# promisecheck at c93af6f

These results stood in a column of [the list of promises](../../lab/promisecheck/PROMISES.md), whose numbers they have.
The results are from 27 runs of `promisecheck`, at 400 to 4,000 payments a second with blocks of 100 ms to 2 s, on a machine that was several times oversubscribed:
5.1 million taps, 2.0 million reads, 13,314 commands, and 1,145 faults, 443 of them reorgs.
Rows 70 to 85 came from a second reading, and had a few runs.
One of their faults, `full-lane`, split the base nodes three ways (A1), and broke rows 3, 7, 9, 11, 16, 32, 37, 42, 43, 50, 51, 52, 56 and 58 in its first run.

| Row | Result |
| --- | --- |
| 1 | held, 52,968 checks |
| 2 | held, 102,811 checks |
| 3 | held, 47,522 checks |
| 4 | held, 52,968 checks |
| 5 | held, 37,868 checks |
| 6 | held, 8 checks |
| 7 | held, 105,936 checks |
| 8 | held, 39,023 checks |
| 9 | held, 30,121 checks |
| 10 | held, 1,038 checks |
| 11 | held, 70,907 checks |
| 12 | held, 5,532,711 checks |
| 13 | held, 256,716 checks |
| 14 | held, 443 checks |
| 15 | held, 3,983,762 checks. Confirmations were dropped with no crash, after partitions from the base chain and series of reorgs |
| 16 | **BROKEN** in 3 of 20 runs: 3,374 of 19,650 checks. Only after all the sequencer's disks were lost, which also erases drops reported earlier. Otherwise every loss was `dropped` |
| 17 | held, 16,961 checks |
| 18 | held, 3,594,822 checks |
| 19 | **BROKEN** in 2 of 27 runs: 55 of 3,624,693 checks. Only after all the sequencer's disks were lost |
| 20 | **BROKEN** in 1 of 27 runs: 2 of 24,712 checks. Only after all the sequencer's disks were lost |
| 21 | **BROKEN** in 27 of 27 runs: 3,027 of 3,877 checks. No fault is needed |
| 22 | **BROKEN** in 25 of 27 runs: 2,897 of 188,646 checks. `spent`, with no fault but the lost answer; `already_used` after lost disks |
| 23 | held, 671,643 checks |
| 24 | held, 151,072 checks |
| 25 | held, 178,174 checks |
| 26 | held, 34,644 checks |
| 27 | held, 22,657 checks |
| 28 | **BROKEN** in 2 of 27 runs: 3 of 20,953 checks. Only after all the sequencer's disks were lost |
| 29 | held, 53,802 checks |
| 30 | **BROKEN** in 2 of 14 runs: 120 of 234,082 checks. `client.Gate` takes a gateway's own `bad_signature` for a sign of work. `TestPromisesAForgeryDoesNotMakeAnOutageLookLikeOverload` |
| 31 | held, 182,733 checks |
| 32 | held, 157,482 checks |
| 33 | held, 5,125,170 checks |
| 34 | held, 241,397 checks |
| 35 | held, 241,140 checks |
| 36 | held, 336,751 checks |
| 37 | held, 70,876 checks |
| 38 | held, 98,038 checks |
| 39 | held, 48,692 checks |
| 40 | **BROKEN** in 15 of 27 runs: 924 of 48,692 checks. The receipts are never filled in, so replacing each disk in turn loses them for good. `TestPromisesAFinalPaymentStaysFinalWhenEachBaseDiskIsReplaced` |
| 41 | held, 98,646 checks |
| 42 | held, 148,279 checks |
| 43 | held, 323,890 checks |
| 44 | held, 137,061 checks |
| 45 | held, 164,906 checks |
| 46 | held, 55,136 checks |
| 47 | held, 55,285 checks |
| 48 | held, 376,262 checks |
| 49 | held, 110,790 checks |
| 50 | held, 4,408,845 checks |
| 51 | **BROKEN** in 7 of 27 runs: 48 of 82,300 checks. Events stay `unverified` after a passing fault of base nodes |
| 52 | **BROKEN** in 14 of 27 runs: 91 of 7,817 checks. It says `final` and failed of a forced payment whose bytes were paid at a gate (`TestPromises…IsNotCalledFailed`), and `unverified` as in 40 |
| 53 | held, 2,363 checks |
| 54 | held, 2,595 checks. But `kestrel force pay` ends with 1 for a payment that was made: see 52 |
| 55 | held, 1,012 checks |
| 56 | held, 462 checks. One early run, starved of cores, took 41 s and is left out |
| 57 | held, 25,879 checks |
| 58 | held, 108 checks |
| 59 | **BROKEN** in 1 of 2 runs: 2 of 17 checks. A paused gateway cost 0.7 and 1.3 s, on a machine so busy that a fare waited 0.49 s with no fault. Not conclusive |
| 66 | not checked, but for flipped bits, after which no node panicked or gave a wrong answer |
| 67 | not checked at first. Later **BROKEN** by `rebuild` (D2); held under `vouch`, `replace` and `retire`, 20,491 checks |
| 70 | **BROKEN** by each of the three (A3, D5) |
| 71 | held, 56 checks, which did not meet the three cases of A6 |
| 72 | held, 112 checks, which did not meet the case of 54 |
| 73 | held, 140 checks, which did not meet D1 or D9 |
