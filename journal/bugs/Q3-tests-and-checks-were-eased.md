# Q3: tests and checks were eased

## How it showed

An internal review of `8ffac259` searched every commit for deleted tests and changed numbers, and listed ten that asked less than before.

## Cause

Most followed a failure, with an argument that the test was wrong.

## Fix

| Commit | What was eased | Now |
| --- | --- | --- |
| `1499d66d` | D14's marked test was deleted | It is back unchanged, with its row in the README. It is still only arithmetic |
| `966a6258` | `records_lost` was accepted for the rest of a run after `two-disks` | The excuse is gone. What it hid is [N1230](N1230-records-lost-from-a-leader-that-lost-nothing.md), which is open |
| `eedec131` | `pause` left CI's run | It has a run of its own among kills and reorgs, so the first run keeps its draws |
| `d5c90282` | 200 moves became 120 | 200 |
| `12144905` | The offline drill held the office to a quarter of the cores | Undone |
| `fbb5454a` | The gate's jitter was seeded | See [Q2](Q2-a-far-gate-kept-riders-out-beside-a-full-gateway.md) |
| `303353bc` | The simulation's limit for an exit grew by a finality, and a wait may begin again | Kept. 2 × (D + 64) is the protocol's own bound for two exits. A wait begins again only if she has nothing sent or pooled |
| `771863ac` | After a theft the simulation accepts `records_lost` | Put back at level 3, which most runs now reach ([S11](S11-records-lost-with-nothing-lost.md)). Below it replicas must compute what the released programs do |
| `79a78c0e` | `mineUntil` waits for 90 s and 296 blocks | The 90 s are back. They grow only by the time for which Linux says that the threads of the test or of a node waited for a processor, and only until those blocks are made |
| `ace71c9c` | N112's 30 s became a test that the hold is needed | Kept. That test shows that a tap confirmed sooner can be dropped |
| S6's fix | `TestGapsThatNobodyFillsHoldASenderOnlyForAWhile` let an admit wait 31 blocks, not 6 | 6 is back for level 2. `TestEachBlockThatAnAdmitIsHeldSavesAFareThatIsStillBeingSent` shows that it voids a fare, and that the hold ends when gates stop sending |
| J2's fix | `TestADeclineOutlivesARebaseThatPutsATopUpFirst` took `outcome_unknown` | It demands that the machine still declines, the exact answers to a collect and an admit, and that neither try is charged in the end |

These were read again, and kept:

- **Row 96 counts from block 64.** No entry is eligible before that, so no fallback can have run unseen.
- **The wider draws of `TestADeclinedOrderThatHasBeenClosedUnpaidStopsNothing`.** The protocol promises `busy` for gaps as narrow as the old draws left, and the test is about a closed order.
- **One thread for a virtual clock under the race detector,** which crashes with more. Without the detector those tests have every thread, but CI does not run them so.
- **The offline drill's ballast.** A district holds many gates in one process, so its collections are not a gate's.
- **The tests that need a flag,** such as `-full-size` and `-floods`. They measure, or need hours or a machine to themselves.

Not looked at again: the restated tests of B8, B10 and N314, the restored tests of the follower, and the bench's hurried audit. No fault has been planted for rows 100 and 101, or in `drill years`.

## Cost

One more run in CI, of about 80 s. A run of `promisecheck` in which `two-disks` hits the replicas now reports row 32 as broken.

## Tests

`TestPausesAmongKillsAndReorgsBreakNoPromise`, `TestRandomHistoriesOfOrders`, and the marked `TestAYearsChainIsRefilledInTwoMinutes`.
