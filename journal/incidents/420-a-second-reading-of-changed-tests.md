# 420: A second reading of changed tests found eight that asked less

An internal review that had written none of the changes compared old tests with their versions at `2d76c37c`, and some with those at `8ffac259`. Where no run is named, the verdict is from reading.

## What asked less

| Test | What it had lost | Now |
| --- | --- | --- |
| `newWorldForAThief` (J47) | The thief's pace followed the base chain's own latency, so a slower product earned a slower thief. The nodes also took a block for 2 s. Two tests use it | Undone. Both passed beside two busy loops on three cores, without the race detector |
| `TestAPayoutThatIsKilledAndReorgedGoesOnWhereItWas` | That a rerun with no flag finishes | It asks that again. The rerun after a refused `--new` is a second test |
| `TestNoRefundIsPaidTwiceThoughEveryFollowerHidesTheFirst` | Any expired sale was refused, so none could be refunded twice. It now hides only another key's refund | A second test hides the payee's own |
| `TestATicketDoesNotTakeTheNonceOfADeclinedPaymentThatIsNowConfirmed` | The wallet that knows only a gateway | Both wallets sign |
| `TestReplicasThatLackTheAppointedKeySaySoAndGoOnOnceTheyHaveIt` | The replicas were killed, so none heard of the key while it ran | They are paused |
| `TestATryStaysExpiredUnderALeaderThatIsABlockBehind` | That leader was asked only before anyone had said `expired` | It is asked afterwards too |
| `promisecheck`, row 40 with `-prune` | 128 receipts from each node, not 1,024 | 1,024 |
| `promisecheck`, row 35 with `-prune` | It joined any number of pages, of any block over D deep. A node that made no progress was never judged | At most one page a block, and only of blocks that may be archived |

The product passes all eight.

## What is as strict

| Test | Why |
| --- | --- |
| `mineUntil` | It gives up no later than at `8ffac259`. It is more patient than the first 90 s: the waits of a process's threads are summed, so on busy cores only the 296 blocks limit it. Kept, since the 90 s asserted only speed |
| N1271's test | The bug threw at signing, which is still not retried. The gap test pins the length of the sequencer's hold |
| The sequencer's gap test | 6 blocks at level 2 and 31 at level 3, each exactly |
| `stolen_key_test.go`; the rest of `orders_test.go` | A helper was extracted, and the answers are exact. Their worlds now run at level 3, so level 2 has fewer tests than it had |
| `lab/sim/orders.go` | `expired` lost its excuse, and the other now counts from the last decline, not the first |
| The lines removed from `promisecheck` | They moved. Row 48 lost its slack |
| Row 52 with `-prune` | It takes `unverified` only for a block that may be archived, which is the row's own exception |
| The office's tests | The added `Passed` records are what gates write, and `TestEachOpeningIsBookedByItsOwnPassage` has openings without them |

## Changes since `58b9c53e`

- **The office's model** keeps its seeds, deeds, rate of faults and audit. It now cuts the power at a change or a sync of the books, and at Pebble's own writes only while that opens. So it no longer cuts in the middle of a flush or compaction. `TestTheBooksSurviveAPowerCutInAFlushOrACompaction` does, before each write.
  With the office's sync taken out, seed 0 fails. `TestASeedOfTheModelRepeats` compared only the steps that both days had, and now compares their number too.
- **The office's waits for a late refund** are longer by a round of turns, which is what N771's fix costs.
- **The gate's tests of damage** hit both copies of a record, and expect what they did.
- **`reorgUntilStale`** now adds a fallback for the test of the hold, which also demands a hold in its first 16 blocks. The old series has two tests of its own.
- **Other answers, as exact as the old:** `busy` for an admit at a leader that is cut off, and `reverted` for a transfer that a reorg can still mine.
- **`TestASaleThatHasExpiredIsRefundedOnce`** is gone. Three other tests refund such a sale without naming an office, and two of them repeat the refund.
- **The tests of fixes that were undone** (N1358, J7) went with them, and two of N1121's are marked again.

## Tests that had not been seen to fail

| Test | Taken out | Result |
| --- | --- | --- |
| N1164's two | The count of openings with no passage; the row's own outcome | Both fail; the second fails |
| N1273's `idle.test.ts` | The age at which a bill is replaced | Fails |
| N1353's | The test for the code at the start | Fails |
| `TestARealFileTakesTheRoomThatItReserves` | The allocation, for nothing and for a sparse file | Fails both ways |
| `TestAWrongClockIsNotBelievedWhileFewAreKnown` | The wait for most clocks; the rule for a tie | Fails both ways |
