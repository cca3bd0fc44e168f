# N170: on a fast chain, one silent base node could shut the gates for 41 blocks

## How it showed

The promise check found it. With `-faults single`, blocks of 100 ms and D = 192, a base node that did not lead was paused for 2.7 s. Blocks kept coming, but 29 in a row had no batch.
From just after the node came back, gates got `unavailable` for over 4 s. Promise 59 allows 500 ms.
It came again when the base leader was paused, and when one base node was cut off. The check of 59 missed the last, since it looks only a second past the fault.

## Cause

`Base.Post` stayed with one node until a probe had failed, which took 4 s, however fast the chain was. The batcher does nothing else meanwhile, and headers were given up on after 3 s.
A batch that is about D − 164 blocks late might not be taken again after a reorg, so `holdIfPostedLate` holds taps for 41 blocks, for P7's sake. It is a hold of [N112](N112-a-series-of-reorgs-stops-taps-for-80-s.md).
With D = 192 that is 28 blocks, so it needs blocks of under about 140 ms. With the default 2 s, the wait for the node is two blocks.

## Fix

The sequencer tells its client the time between blocks. Posts, both subscriptions and headers then leave a silent node after ten blocks, but no sooner than 1 s, which is two heartbeats,
and no later than 3 s as before. A post first probes after a third of that. The limit doubles after every three silences, up to 3 s, so nodes that are all slow still get to answer.

A post is not sent to a second node while the first still answers probes. That would double the bytes just when the base chain is slowest.

## What is not covered

A post needs 1.3 s to leave a paused node. With D = 192 and blocks of about 50 ms or less, that can still be late enough for a hold.

## Cost

None with blocks of 300 ms or more. On a faster chain, the sequencer leaves a base node that takes over 1 s to answer, and may send a batch twice.

## Tests

`TestAPostLeavesAPausedBaseNodeBeforeTapsMustBeHeld`, whose client is now told the time between blocks as the sequencer's is, `TestASubscriptionLeavesAPausedBaseNodeBeforeTapsMustBeHeld` and `TestAPacedSilenceGrowsToTheUsualOne`.
