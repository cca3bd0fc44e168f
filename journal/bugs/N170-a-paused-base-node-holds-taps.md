# N170: on a fast chain, one silent base node can shut the gates for 41 blocks

This is open. The promise check found it.

## How it showed

With `-faults single`, blocks of 100 ms and D = 192, a base node that did not lead was paused for 2.7 s. Blocks kept coming, but 29 in a row had no batch.
From just after the node came back, gates got `unavailable` for over 4 s. Promise 59 allows 500 ms.
It came again when the base leader was paused, and when one base node was cut off. The check of 59 missed the last, since it looks only a second past the fault.

## Cause

`Base.Post` stays with one node until a probe has failed, which takes 4 s, however fast the chain is. The batcher does nothing else meanwhile, and headers are given up on after 3 s.
A leader that hears no headers mostly gives way after about 2 s, which is just in time.
A batch that is about D − 164 blocks late might not be taken again after a reorg, so `holdIfPostedLate` holds taps for 41 blocks, for P7's sake. It is a hold of [N112](N112-a-series-of-reorgs-stops-taps-for-80-s.md).
With D = 192 that is 28 blocks, so it needs blocks of under about 140 ms. With the default 2 s, the wait for the node is two blocks.

## Fix

None has been tried. A post could go to a second node after a few blocks with no answer.

## Tests

`TestAPostLeavesAPausedBaseNodeBeforeTapsMustBeHeld`, in `client`, is expected to fail. It waits 4 s.
