# 264: The offline drill was split into districts, and starved of cores

[172](172-the-offline-drill-at-full-size.md) suspected the collector of the one process that had all 9,000 gates. They now run in 18 processes, which also gives each gate a standby and its own connection for questions.
Those 27,000 connections need three gateways, at 20,000 files each. A rider keeps to her district's gates, and a cheat goes anywhere.

**Whether that removes the stalls is not shown.** There was one run at full width, `drill offline --duration 45s`, with three base nodes, on 32 cores of which other work took about half. It was stopped after 220 s.

| | Load | p50, p99 | Over 500 ms | Cores of the gates, and of the whole run |
| --- | --- | --- | --- | --- |
| The 20 s before | about 40 | 20, 149 ms | 2 | 11 and 19 |
| The outage's first 10 s | about 40 | 1, 545 ms | 4,706 | 13.5 and 16 |
| Its next 30 s | 46 | 1, 5-7 ms | 0 | 13 and 16 |
| The drain | 105 | 150-195, 800-1,400 ms | 2,000-6,000 a second | 9.5 and 17, which was all that it got |

The start took 27 s. The backlog of 1.5 million did not drain: settling yielded, while late taps became fares at risk. The office entered only about 6,000 taps a second meanwhile, and it is not known whether starvation explains all of that.
The run ended with 23 GB of memory and 9 GB of disk, for 5.6 million rides.

## What was changed after it

None of these has been run at full width.

| Change | Why | Gain by itself |
| --- | --- | --- |
| A gate checks the pass together with the code's three signatures | Alone it took 15% of the gates' time in the outage, against 20% for the three, and came after the rider's 400 ms | Not measured. With IFMA it takes an idle lane. Without, a live tap now pays for a fourth signature |
| A district shared a refused dial for 50 ms. **That lightened the drill's load, and has been reverted** | Dials took 12% of the gates' time in the steady outage. By arithmetic there are 100,000 in its first second | Not measured |
| The office reads fares with one iterator for each core | Single reads of fares took 14% of its time | Below |
| It collects only if a gateway is in service, unless it may force | It waited 5 s a batch for a dead operator | Not measured |

`go test ./internal/office -bench AnOutage -benchtime 900000x` ran once for each, side by side on a busy machine, so the difference may be partly noise.

| | Entered as opened, a second | As settled | Judged | User time |
| --- | --- | --- | --- | --- |
| A read for each fare | 71,608 | 88,377 | 179,414 | 103 s |
| An iterator | 76,592 | 105,162 | 222,018 | 84 s |

At those rates a second of the drain brings the books 1.2 s of work, and larger books will be slower. So the office will trail, and it sets the length of the audit.

**Unexplained:** of five runs of the drill's test after these changes, four passed in about 80 s and one timed out at 200 s. It logged nothing, so its phase is not known. The test now logs its progress.

## Not tried

- The office spends a fifth of its time flushing and compacting, a tenth finding accounts by key, and 8% inserting under the books' lock. It checks an upload's signature twice.
- A follower's 50 µs for each receipt.
- A gate learns that an outage is over by a question, which needs a third handshake just when all gates make theirs. A ping on its line would not.

## At full size, on an idle machine

One run of `drill offline` at 1e115ef7 had all 32 cores, with IFMA. It was stopped after 1,330 s for want of time, **so it has no audit.** By then it took 46 GB of memory and 53 GB of disk.
Its districts still shared refused dials, so its first row does not show that the outage's target is met: the longest waits come just when gates dial most.

| | Target | Measured |
| --- | --- | --- |
| The outage's 603 s | Nobody over 500 ms | None of 18 million. The p99 was 2 ms, and the longest 494 |
| Afterwards | The same | 3, and the longest 509 ms |
| The drain of 18,095,430 fares | 603 s | Missed: 94,452 were left after 680 s |
| Live taps meanwhile | A p99 of 50 ms | Missed: 68 to 138 in each 10 s, and 100 in the median one |

In the drain the gates took 11 to 12 cores, the office 3 to 5, the gateways 4 to 5 and the replicas 3.5. The median tap took about 20 ms, and from 15 ms settling yields ([170](../decisions/170-settling-behind-live-taps.md)).
So we infer that the machine's cores set both misses. A whole run should need some 28 minutes.
