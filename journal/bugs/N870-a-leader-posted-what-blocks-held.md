# N870: a leader posted what blocks already held

## How it showed

After a power cut of every server at 100,000 a second, the sequencer's leader turned taps away for 21 s, and meanwhile posted 1.2 GB ([232](../decisions/232-a-national-rush-hour-at-three-sites.md)).

## Cause

By reading, and in the test. A leader that has heard no header for 5 s posts blind, from its last final batch. After a power cut that is usual, since base nodes are restoring too.
When a header did come, the batcher stopped only for another fork or a stale batch. So it read, verified and sent all 64 blocks' worth.
Until that round ended nothing told the replica which batches were posted, and by its own account the oldest had waited 64 blocks.

## Fix

Posting also ends at a header whose inbox is past the last batch sent. The next round starts from that header, so one batch is sent in vain. The run at three sites was not repeated.

## Test

`TestALeaderThatPostsBlindStopsOnceItHearsWhatBlocksHold`, in `internal/sequencer`.
