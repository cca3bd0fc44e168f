# promisecheck did not settle, and a poor rider kept getting `busy`

## How it showed

At the default rate, four of five runs said "the chain did not settle" after three minutes at rest. The last tap was always of the story `poor`, and got `busy`.

## Wrong guesses

We suspected the refusals that are withheld while the queue may overturn them, and the declines that a rebase undoes. Both answer an admit with `busy`. But the runs with single faults have no rebase, and the story forces nothing.

## Cause

It is the guard of nonce gaps ([S6](../bugs/S6-an-outage-voids-a-busy-senders-fares.md)), working as the protocol says. The story has 50 accounts that keep about 8 gaps each, and each signs two new orders a second.
Every decline leaves a gap, for the order's later tries, and so does every rider who walks away. A gap is kept for a minute. So the windows filled within 40 s, before any fault of the sequencer, and nine taps in ten then got `busy`.
One rider in ten asks until she has a verdict, and those got theirs a few at a time, a minute apart. In the record of `-faults single -duration 60s -seed 918101`:

| Seconds (the load ended at 68) | 90–99 | 110–129 | 130–159 | 170–189 | 190–209 | 250–259 |
| --- | --- | --- | --- | --- | --- | --- |
| Verdicts | 42 | 0 | 46 | 0 | 9 | 0 |
| `busy` | 173 | 244 | 243 | 45 | 26 | 2 |

That record was judged, and broke no promise. The check gave the stories and the chain three minutes between them, so the stories used all of it, and the chain was never awaited.

## What changed

The check waits for its stories until no tap has had a verdict for three minutes, and then gives the chain three minutes of its own. Nothing that it judges was changed.

The sequencer is unchanged. The cost stands: an account that holds under 1.00, and leaves more than 8 orders declined or unsent within a minute, is told `busy` until the oldest has aged. Its earlier payments would otherwise be voided.

The limit has since been put back, as a check of promise 56: stories that outlast three minutes at rest break it. So at the default rate this cost shows as a broken promise until its cause is gone.
