# 271: An old seed showed that a quicker failover had made gates stay with a dead gateway

An internal review, by somebody who wrote none of them, read the changes to the product from `3ea9b2c2` to `4109385f`. It found no wrong answer and no lost data.
It found one fault, [N920](../bugs/N920-a-gate-preferred-a-dead-gateway-to-its-standby.md), and fixed it in `59eaf9ff`. Nobody else has read that fix.

## promisecheck

Each run had six cores, and two minutes of faults. All but the first shared them with the full CI.

| Seed | Code | Faults | A second | Load | Taps | Faults injected | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 564205 | `6cd7528d` | sites | 2,000 | 4 to 25 | 287,318 | 17 | **101 in 4 faults, and 27 twice** |
| 920101 | `6cd7528d` | all, with `-disks ext4` | 1,000 | to 135 | 140,349 | 43 | none |
| 920102 | `6cd7528d` | all | 1,000 | 135 | 138,935 | 32 | none |
| 564205 | `be927711` and N920's fix but for its ping | sites | 2,000 | 200 to 250 | 282,799 | 14 | **101 in 5 faults** |
| 920103 | `be927711` and N920's fix | all, with `-disks ext4` | 500 | 180 to 250 | 71,730 | 43 | none |
| 920201 | the same | single | 300 | 140 to 170 | 41,666 | 20 | none. The longest wait was 195 ms |

Seed 564205 had broken the same two promises in [165](../decisions/165-what-a-fault-costs-a-rider.md), and was never traced. Its first run here led to N920.
The two collects of promise 27 were sent while gates were stuck, so we infer the same cause.

**Its second run shows neither that the fix works nor that it does not.** The recorder itself lacked a processor for 9.9 s, and the waits were not traced. The seed is still to be run on a quiet machine.

None of the four new seeds checked these promises: 6, 60, 61, 62, 63, 64, 65, 68, 69, 70, 75, 76, 78, 79, 80, 81, 82, 85, 93, 97, 98, 99, 100, 101, 102, 103. None began on the released program.

## Two suspicions that were tried, and were wrong

| | Trial | Result |
| --- | --- | --- |
| Columns, one shelf and packed plain gaps might change a state | One program ran 4 million random steps on `account.Table` at `3ea9b2c2` and at `be927711`, with clones, both encodings, bonds and wide windows | The same digest of verdicts, gap hashes and encodings |
| The log is written past the cache and read through it, so a read might see a stale page | One goroutine loaded the newest entry without pause while another wrote: appending, zeroed and reused segments, on ext4 and tmpfs | 44,826 writes and 4.7 million loads, none wrong |

Direct writes have not been tried on any other file system, or on a kernel with pages of over 4 KiB.

## The tests that were changed

| | |
| --- | --- |
| `TestATapThatAnEarlierCopySettledIsNotSentAgain`, `TestATapOnASilentLineFollowsAVerdictThatCameBeforeItWasLate` | The same assertions. Each now sets up by hand what lateness used to bring about |
| `TestANewLeaderIsOfferedTheWholeBacklogAtOnce` | Stricter: both queues must empty |
| `TestATapThatASequencerWasSentIsNeverToldToTryAgain` | The same, in virtual time |
| `TestNoSnapshotNamesABlobWhoseWriteOrSyncHasFailed` | As strict: there is one write fewer, and each operation still fails in turn |
| `TestAWriterSyncsAsItGoesAndRestsAsItsSpeedSays` | As strict for what is left. The last sync is now the caller's, and the archive makes it |
| Those of `cold` and of retention, `TestSum256OfEveryLengthAndCount`, `csv.test.ts`, `till.test.ts` | As strict, or stricter |
| The worlds of `flow`, `raft/core` and the office, `packed_test.go`, `gates_test.go`, the planted fault for promise 108 | Only ported or added to |
| The years drill's limit on a replica's disk | **Looser by 20 bytes a fare,** for a table that a run cannot fill. The review accepted that, and was wrong to: a test may only be replaced by one as strict. [It was reverted](../decisions/260-ageing-a-cluster.md#the-million) |
| The offline drill | Its limits and its checks of money are the same. **Its load was lighter:** a district shared a refused dial, so its waits just after the kill cannot be compared with others. The review was wrong to accept that too, and `b42266db` has been reverted |

## What might fail now and then

- `0be1bd78` replaces a leader whose heartbeats are late for a thirteenth of the time. No test in `test/` reads the term, but `lab/stress` does. By arithmetic, some 20 ms of jitter between nodes would come near that limit.
- `TestAConnectionThatExpectsBurstsHasRoomAndNoBBR` depends on the kernel's buffer settings, so it may fail on another machine, though not by chance.
