# Q4: checks that could not fail

Partly fixed.

## How it showed

An internal review of `8ffac259` ran `promisecheck` with CI's flags. No sequencer was killed and no block had a fallback, yet row 4 held.
CI took any result of a marked test alike, and D13's skipped itself. `drill years` applied its limit on growth only at a size that CI never runs.

## Cause

The faults were drawn by a seed, and nothing asserted that the run had met what it was for.

## Fix

- Three faults leave nothing to chance: `leader-killed`, `leader-paused` and `fallback`. Their test fails unless another replica took over both times, and a block had a fallback. The first run had 105 such blocks.
- CI says of each marked test that it still fails, passed or did not run, and lists and counts them at the end. None of those fails the run, since a bug that rests on a race does not show every time.
- `drill years` judges its shortest run by the limits of the longest. The slack is 32 MiB, so at that size it catches only a leak of about 13 KB a block or more.
- From a tester's stricter checker, `promisecheck` took rows 119, 207, 217, 229, 235 and 238, each with a corruption that it must catch. It also took two stories: a payment forced just before it expires, and an attempt sent again long after it is final.
- It now runs an office, three gates, payouts, refunds and bills on both layers, and with `-prune` archives and `--keep` ([395](../decisions/395-judging-the-agency-and-pruning.md)).
  From that checker it also took rows 124, 125, 201, 211 to 213, 218, 219, 222, 230 and 236, and the faults `live-backup` and `copied-disks`. That makes 26 more rows, and 41 more corruptions.
  That checker's row 218 compared an old confirmation's position with the final order, and so fired after a rebase.
- It has that checker's `overload`, `snapshots` and `dead-and-crash`, by name. In one run each, row 79 held for 32,341 confirmations, the gateways noticed the snapshots, and `dead-and-crash` broke row 70, which was D3.
- Row 80 wants a break in the confirmations once no fork has taken a batch for 84 blocks. That checker's version went by the age of the last batch, and so could blame a sequencer that is just back from an outage.
  Our first version took a fallback for a batch. Its corruption was missed, since fallbacks begin after 80 blocks.
  With the sequencer's pauses taken out, `off-chain` broke only row 96. So the fault `unposted` is new, and under it that build broke row 80.
- `-released` took every release for `a67a205`. From `8ffac259` it now expects level 2, keeps a replica as the last old node, and appoints with the cold key. Rows 94 and 99 hold, and that program's own bugs break 24, 48, 86 and 207.

## What is left

- Not taken from that checker, as wrong: its row 3 took `posted` for credited. Its rows 15, 54 and 72 drop exceptions that the promises themselves state.
- Not taken: its settings for large runs, and `swap`, which could start the old program after the upgrade is finalized. The upgrade's second round already takes every upgraded node back.
- CI runs none of the four faults above. One of three runs of `unposted` did not settle in three minutes, though no row broke. Its record was not kept. Eleven more runs all settled. One broke row 56, on three crowded cores where the recorder lacked a processor for 62 s.
- Row 217, like 31, was once seen to fire shortly before a rebase, probably by a mistake of the check.
- But for row 80, the new rows have met corrupted records, and no fault that was planted in the product. Nobody repays a debt in these runs.
- CI's drills judge no speed, the nodes of the long runs have no race detector, and the planted faults are not tried in CI. D13's test still needs `-full-size`.

## Cost

Two more runs in CI, of about 100 s and 300 s, on three cores each. The self-test judges its record 34 more times.

## Tests

`TestASequencerThatIsKilledPausedAndPassedOverBreaksNoPromise`, `TestAMarkedTestThatPassesOrSkipsIsReportedAsSuch`, `TestTheShortestYearsFailANodeThatGrows`, `TestAnAgencyAndNodesThatPruneBreakNoPromise`, and the corruptions in `selftest_books.go` and `selftest_agency.go`.
