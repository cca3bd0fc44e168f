# Past runs of the drills

[The drills](../../lab/drill/README.md) are described elsewhere.

## Results with protocol 5

At full size with `--seed 88`, once each, at `13248316` (`outage` at `73a87137`). **Every promise held.** Each had only 10 cores of a busy 32-core EPYC, for all its nodes and gates, where earlier results had 32. Misses are in bold.

| | `outage` | `outage-fallback` | `outage-no-poster` |
| --- | --- | --- | --- |
| The longest wait of a forced request, and D, in blocks | 1,801 of 2,400 | 853 of 900 | 900 of 900 |
| Fares of the 1,000 riders who left that the float paid | 0 | 1,000 | 1,000 |
| From the start to the first confirmation | 4.7 s | 5.5 s | 4.9 s |
| To every eligible entry | 3 blocks | 3 | 3 |
| Live p99 from then on, where the target is 50 ms | **1.9 s** | **3.1 s** | **2.2 s** |

In `outage` the taps that had piled up took some 11 s to clear, and a second's p99 was then under 50 ms. `27ebbd79`'s own `outage` on the same cores also missed, but with 0.84 s, in one run. So the return may have got slower, and why is not known.

| Drill | Result |
| --- | --- |
| `reorg` | All 50,000 deposits were retracted to both subscribers, and no confirmation was lost. The payments were posted again in 4 blocks, and in 5 after the back-to-back reorgs. The p99 of the worst 5 s was **102 ms,** and **163 ms** in those |
| `exodus` | A million riders were paid once each, within 25 blocks of the first claim. The longest wait for a block was 2.48 s |

The other drills have not been run at full size with protocol 5. [870](../decisions/870-what-does-the-last-check-find.md) has the rest of that check.

## At a tenth

With `--scale 0.1 --replicas 1`, once each, on 16 cores whose load average was from 20 to 490. The nodes' files were in memory. No limit of a drill was changed.

| Run | Result | The nodes' processor time |
| --- | --- | --- |
| `soak-honest --block-time 500ms` | Passed, with 5 million requests. The most growth was 6.2%, in the base node's live heap | 648 s |
| `soak-lanes` | **Failed,** before and after [its gaps were packed](../decisions/262-packing-plain-gaps.md) | 1,524 and 1,314 s |
| `soak-lanes`, at `99880c4e` and a raised priority | **Failed,** with [recent blocks on disk](../decisions/301-recent-blocks-on-disk.md) | 1,207 s |

## Results with protocol 3

At full size on one 32-core machine, with `--seed 14`, at commit `161837a`, once each. **Every promise held.** `exodus` shared the machine with five runs of `promisecheck`. Misses are in bold.

| Drill | Result |
| --- | --- |
| `outage-fallback` | 200,000 requests processed once and in order, within 853 blocks. The first confirmation came after 2.96 s, the sequencer caught up in 2 blocks, and p99 was then 9.2 ms |
| `reorg` | All 50,000 deposits were retracted to both subscribers, and no confirmation was lost. 2.4 million payments were posted again in 4 blocks. The p99 of the worst 5 s was 45.1 ms, and **64.4 ms** in the back-to-back reorgs |
| `exodus` | A million riders were paid once each, within 26 blocks of the first claim. The longest wait for a block was **2.74 s** |

They had been run once before, at `c488182`, beside other work that took the load average above 150. `exodus` passed. **`reorg` and `outage-fallback` failed,** since the load generator sent taps 34 and 62 s late,
and in `outage-fallback` 1.8 million got no verdict. The other drills have not been run at full size with protocol 3.

## Results with protocol 2

**Nobody lost money or waited beyond P9's bounds, but `lockout` and both soaks have yet to pass at full size.** `lockout` has passed at 0.4 of it, and `soak-honest` at a half. Misses are in bold.

### On a shared machine

These are all the runs of [an inquiry into the misses](../bugs/D13-p9-and-p10-were-never-shown-at-full-size.md), in order, each with `--replicas 1 --cores 20`. The machine was a 32-core EPYC with heavy other work,
which left a drill some 11 to 15 cores. **So the full size did not fit.** All but the first used a program linked to ignore [the reserve](../../docs/bounds.md#a-base-nodes-disk), as the tests do, since the disk had too little room for it.
The lockouts after the first, and the first soak, had prints added for timing. "The fixes" are the five commits that end with `b9389e1f`, before they were rebased.

| Run | Code | Load average | Result |
| --- | --- | --- | --- |
| `lockout` | `049598ef` | 15 to 66 | **Near the reserve from block 28,** with 72 GB free. Stopped at about block 36 |
| `lockout` | `049598ef` | 64 to 373 | **3 of 125 headers late, the worst after 2.82 s;** many blocks had no claims. Stopped before the riders left |
| `soak-lanes --scale 0.4` | `049598ef` | 259 to 555 | **Base node +18.8%, follower +11.4%** in live heap. The load sagged in the fourth minute, and one header took 28 s. Stopped after 8 minutes |
| `lockout` | with N380, N381 and the botnet's change | 270 to 535 | **4 of 127 late, the worst after 2.80 s; lanes mostly not full.** Starved of cores, and stopped |
| `lockout --scale 0.4` | and a first form of N382 | 169 to 445 | **2 of 374 late, the worst after 2.58 s.** All else was met |
| `lockout --scale 0.4` | and N382 | 175 to 235 | None of 90 late. Stopped once its timings had shown N383 |
| `lockout --scale 0.4` | the fixes | 175 to 698 | Passed. The longest wait for a header was 2.41 s, and the lanes were full in 86 to 100% of blocks. All 4,000 riders were paid, after at most 17, 144, 64 and 7 blocks |
| `soak-honest --scale 0.5 --block-time 500ms` | the fixes | 124 to 337 | Passed, with 25 million requests. The most growth was 5.1%, in the sequencer's resident memory |
| `soak-lanes --scale 0.4 --duration 12m` | the fixes | 39 to 323 | **Base node +17.8% resident and +13.2% live.** The follower grew by 10.0% and the sequencer by 9.0%, so 20 minutes would probably fail them too. The lanes were full in 99 to 100% of blocks, and no header was late |

The other results of this part are from before those fixes.

### The way out

`kestrel-lab drill lockout --replicas 1 --cores 20`, on a 32-core Xeon that ran nothing else. The two runs were on different hosts, and in the earlier one the botnet sent less after each refusal.

| | Target | `c1bd346` | `89f8f64` |
| --- | --- | --- | --- |
| Victims who got all their money | all | 10,000 | 10,000 |
| The longest wait to be queued, processed, final and paid, in blocks | 116, 192, 64, 74 | 6, 144, 64, 7 | 5, 145, 64, 6 |
| The longest wait for a header | 2.5 s | **2.66 s; 2 of 361 were late** | **4.37 s; 10 of 376** |
| Blocks in which each flooded lane was full | 80% | **79** to 86% | **29** to 81% |
| A base node's memory | 24 GiB | 15.7 GiB | 14.0 GiB |

The longest wait came as [a table doubled](../decisions/074-map-or-table-for-recent-ids.md), which it now does a part at a time. The drill has not been run through since, and the other late blocks are unexplained.
The botnet shares the machine, and its lanes were less full than the drill demands. At `--scale 0.1`, with three base nodes on one 8-core EPYC, an earlier commit passed.

### Memory

Growth of the highest resident memory after a node's first five minutes, where the target is 10%. Each run had one base node and one sequencer.

| Run | Commit | Base node | Sequencer | Follower | Gateway |
| --- | --- | --- | --- | --- | --- |
| `soak-lanes --scale 0.4` | `4649255` | **+17.3%** | **+14.0%** | **+13.2%** | +7.5% |
| The same run, counted from the end of its seventh minute | | +4.6% | +8.6% | +8.5% | +6.9% |
| `soak-honest --block-time 500ms`, stopped by a full disk at 49.9 of the 50 million | `0b0071d` or earlier | +0.1% | -2.5% | -1.6% | -1.7% |
| The same to the end, beside the test suite | `0b0071d` | **+21.9%** | -0.8% | +1.8% | +2.4% |
| The same, on 16 cores that it shared with other work | `2bc3b74` | **+44.5%** | +6.0% | **+15.6%** | -0.6% |

With blocks of 2 s the lane of claims is full only after 140 s, and a node holds 104 blocks, so its memory is still filling at five minutes. What grows later is partly the botnet's nonce gaps, which its money bounds.
`soak-lanes` needs 89 GB of disk at full size, and has not been run so.

A base node's memory follows the size of its recent blocks. In the last run the other work starved the load at first, so the early blocks were small. The peak came in the eleventh minute of 17.

### The others

`outage-backlog --replicas 1 --cores 8` passed in both of its runs, on an 8-core EPYC. After 10,035,140 forced requests the sequencer confirmed again in 25.1 and 15.9 s, with under 4 GiB,
and none of 1.9 million taps was dropped by the reorg.

`exodus --seed 14`, three runs of each in turn on a 32-core EPYC:

| | Protocol 1 (`4096844`) | Protocol 2 |
| --- | --- | --- |
| Blocks to queue a million exits | 25, 25, 25 | 27, 27, 27 |
| Blocks to pay them | 24, 25, 25 | 26, 25, 25 |
| Blocks from the first exit to the last cash | 265, 263, 265 | 267, 265, 267 |
| The longest wait for a block, in ms | 2,250, 2,248, 2,285 | 2,351, 2,386, 2,242 |
| The base nodes' processor time, in s | 368, 335, 326 | 427, 406, 415 |
| A base node's peak memory, in MiB | 4,513, 4,270, 4,412 | 3,681, 3,979, 3,798 |

On 8-core machines, `overload` passed at full size, `hostile` at a half and a quarter, and `siege`, `reorg`, `outage-fallback` and `chaos` at a quarter.
**`hostile` failed there at full size,** since its claims never filled the pool. On the 32-core Xeon it passed at full size, with blocks at most 2.17 s apart.

## Results with protocol 1

At full size, on one 32-core Intel Xeon virtual machine, with TLS: `kestrel-lab drill NAME --seed 14`, at commit `292d35c`. These are all of its runs.
**Every promise held.** The speed targets that were missed are in bold. They ran while [the host was slow](performance.md), and from `exodus` on they had 30 of the cores, and the test suite the other two.

### outage

| | Target | D = 2,400 | D = 900, four posters | D = 900, no poster |
| --- | --- | --- | --- | --- |
| Processed once and in order | 200,000 | 200,000 | 200,000 | 200,000 |
| by others than the sequencer | | 0 | 105,557, by fallback | 100,224, at the last call |
| The longest wait, in blocks | D | 1,801 | 853 | 900 |
| From start to the first confirmation | 10 s | 2.1 s | 3.2 s | 3.6 s |
| To the first batch | 5 blocks | 3 | 3 | 3 |
| To every eligible entry | 10 blocks | 3 | 3 | 3 |
| Live p99 from then on | 50 ms | 15.6 ms | 11.2 ms | 12.0 ms |
| The longest wait for a whole block | 2.5 s | **2.85 s** | **2.51 s** | **2.84 s** |

When the operator returns, [all 9,000 gates dial at once](../incidents/041-tls-handshake-starvation.md), and the last of their taps was answered after 4.3 to 5.2 s. The blocks were made 2.00 s apart throughout.
It is the load generator that saw one late; it also makes the gates' side of every handshake, and was sending taps up to 0.8 s late just then.

The hour is fast-forwarded in these. It was sat through once, with four posters and `--real-time`, on much earlier code (`2b1cba0`), and passed.

![The queue during the hour, with four posters](plots/outage-queue.svg)
![Waits after the operator's return, D = 2,400](plots/outage-waits.svg)

### reorg

| | Target | |
| --- | --- | --- |
| Deposits credited early, twice or wrongly, of 50,000 | 0 | 0 |
| Told `reverted`: the subscriber that stayed, and the one that was away | 50,000 each | 50,000 each |
| Confirmations lost | 0 | 0 |
| 2.4 million payments posted again | 10 blocks | 3 |
| 2.9 million, after three reorgs back to back | 10 blocks | 4 |
| p99 of the worst 5 s | 50 ms | 15.0 ms, and **69.4 ms** in the back-to-back reorgs |
| The longest wait for a whole block | 2.5 s | 2.07 s |

![Waits through four 40-block reorgs](plots/reorg-waits.svg)
![Locked against credited](plots/reorg-money.svg)

### exodus

| | Target | With a reorg and a dead leader | Calm |
| --- | --- | --- | --- |
| Riders paid exactly once | 1,000,000 | 1,000,000 | 1,000,000 |
| Second claims, and forgeries, refused | 100,000 and 10,000 | all | all |
| All burns queued | 60 blocks | 25 | 25 |
| Followers rebuilt from nothing | | 15.0 s | 15.6 s |
| From the first claim until all were paid | 60 blocks, or 30 | 24 | 17 |
| The longest wait for a whole block | 2.5 s | **2.67 s** | 2.26 s |
| From the first burn to the last cash, with D = 192 | | 265 blocks, 8m50s | 258 blocks, 8m36s |

![Burned against claimed](plots/exodus-money.svg)

### hostile

Every attack met the refusal or receipt that it should, and the drill's own books matched the state root and every base balance. The
victim's burn was processed by its deadline and claimed. The longest time between blocks was 2.8 s during the floods, and **8.5 s** while millions of bad signatures were settled.
That run kept no logs, so we ran it again to look for an election, by then with all 32 cores and a quick host. There was none, and the times were 2.5 and 2.1 s. The 8.5 s is unexplained. A base node took up to 5.1 GiB.

### chaos

8.7 million rows, 119 faults and repairs, and no violation. Fallbacks or the last call took 157,424 overdue entries, and rebases reported 25 confirmations as dropped.

### siege

All 600,000 forgeries were answered, 9,999 a second. The honest p99 was 7.3 ms, and 55.9 ms in the worst 5 s.

### overload

With seed 310301, on an 8-core AMD EPYC machine. The flood was 3.4 times what was confirmed. A faster machine confirms more of it, and then falls short of the three times that the drill asks for.

| | |
| --- | --- |
| Offered each second | 45,000 |
| Confirmed each second, and in the worst 10 s | 13,210 and 8,370 |
| Told to try again | 7,613,988 |
| Of unknown outcome when the rider left | 16,377 |
| Not confirmed, of the taps after the flood's last rider | 0, and p99 was 169 ms in the next 5 s |
| The most memory in a gateway, and in any node | 169 and 1,001 MiB |
| The longest time between blocks | 5.9 s: the base nodes shared the two cores |

Before gates kept taps back from a gateway that is far behind, three runs in three collapsed; [the journal](../incidents/027-overload-collapse.md) has those.
