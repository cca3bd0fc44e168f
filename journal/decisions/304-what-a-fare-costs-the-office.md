# 304: What does a fare cost the office?

**This is a record of its time.** Its figures are not those of today's code.

**The problem.** In the drain of [264](../incidents/264-the-offline-drill-in-districts.md) the office took 3 to 5 cores, on a machine that had none to spare. A fare at risk was seven writes: three of a row that held its whole payment, and four in the schedule.

| Change | Why | What it costs |
| --- | --- | --- |
| A fare's row points to its payment in the log | A row and its key shrink from about 235 bytes to 75 | An errand, or a new debt, reads an upload again |
| The schedule is lists that are never edited | Three writes for seven | A fare that was at risk is asked about once more, 1,800 blocks later. A start reads every listed fare, at about 4 µs each |
| Uploads share a sync, at most 500 in a round | 9,000 gates asked for 900 a second. Each is still answered only once it is durable | An answer waits up to 20 ms |
| An upload's signature is checked only on arrival | The store's checksums keep it after that | |
| No file has rows of two tables, and memtables are twice as large | The log was merged whenever its neighbours were | 256 MiB of memory |
| A follower looks first in the run that had the last receipt | The office asks about payments that ran together, minutes ago, and each was sought in every newer run | One more read, if the guess is wrong |

The first five went in together, so **their gains were not measured apart,** and the last was not measured. `drill offline --duration 22s` ran three times for each, in turn, on a separate machine with 32 cores.
In the steady outage, at 30,000 taps a second, the office took 2.5, 2.2 and 2.0 cores before. Afterwards it took 1.5 and 1.6, and the third run was cut short: its start took 54 s longer, for no known reason.

`go test ./internal/office -bench AnOutage -benchtime 2000000x`, once, on a busy machine:

| | Processor time | Of that, flushing and compacting | Bytes a tap |
| --- | --- | --- | --- |
| [171](171-the-offices-store.md), which is before 264's iterator too | 202 s | 24 s | 471 |
| Now, but for the paragraph below | 111 s | 11 s | 356 |

**Tried and dropped:** reading a list's fares before asking the follower, so as to leave out those that are no longer due. Reads were 40% of that benchmark's time, and this was one in five of them.

**Not tried:** keeping the fares of the last few minutes in memory, and writing each once. It needs a checkpoint that refunds can rely on.

## A fare that was paid and held

The drill's test sometimes waited 1,800 blocks for one fare ([275](../incidents/275-a-slow-drill-and-a-starved-test.md)). If a fare takes the last of a balance and its gate loses the verdict, the gate holds it as not covered, and told nobody.
It now journals that, once, and the office looks the fare up 70 blocks later. A test of each side shows it. That the slow runs had this cause is still an inference.
Asking the operator about held fares would not do, since it forgets a payment once that is final.
