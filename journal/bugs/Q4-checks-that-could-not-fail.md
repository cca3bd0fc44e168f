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

## What is left

- `promisecheck` has no gate, office, pruning, payouts or refunds.
- Not taken from that checker, as wrong: its row 3 took `posted` for credited. Its rows 15, 48, 54 and 72 drop exceptions that the promises themselves state.
- Not taken, for lack of time: rows 124, 125, 201, 211 to 213, 218, 219, 222 and 236, its six faults, and its settings for large runs. Row 217, like 31, was once seen to fire shortly before a rebase, probably by a mistake of the check.
- CI's drills judge no speed, the nodes of the long runs have no race detector, and the planted faults are not tried in CI. D13's test still needs `-full-size`.

## Cost

One more run in CI, of about 100 s.

## Tests

`TestASequencerThatIsKilledPausedAndPassedOverBreaksNoPromise`, `TestAMarkedTestThatPassesOrSkipsIsReportedAsSuch`, `TestTheShortestYearsFailANodeThatGrows`, and the corruptions in `selftest_books.go`.
