# N463: a memory test counted work that was under way, and failed now and then

## How it showed

In a CI run on a busy machine, `TestFullLanesLeaveNothingInMemory` found the heap 3.5 MB larger, where it allows 2.5.

## Cause

It read the heap once, just after the last block. In 20 such readings under `-race`, the heap fell by another 0.4 to 1.7 MB in the next 2.5 s, with nothing sent. By reading, that is the index's compactions and their pools.
Once it had settled, it had grown by at most 0.7 MB. The failure itself did not recur in ten runs, so this is its likely cause, and not a proven one.

## Fix

Both readings, before and after, are the least of 16, taken over 4 s. What the chain leaves in memory does not go away meanwhile. The limit and the workload are as they were.

## Cost

The test takes 8 s longer.

## Tests

That one.
