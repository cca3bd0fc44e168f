# N496: a test missed the second event in one line of `watch`

## How it showed

In one full run of CI, `TestTheWalletPaysOnAfterAReorgThatWatchHasSeen` saw a payment `reverted`, and waited five minutes for it to be `posted` again. The sequencer logged no trouble.

## Cause

A follower that is a little late puts both events in one page, and so in one line. The test's wait for the first used up that line. With the followers paused over the reorg, the old test hung and the new one passed. A second person checked that it is as strict.

## Fix

The test waits for both events, in the same order, in one line or in several. Its limits and its workload are as they were.

## Cost

None.

## Tests

That test, in `test`.
