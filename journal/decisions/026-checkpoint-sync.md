# 026: How does a new follower answer before it has replayed the chain?

**This still holds.**

## The problem

A follower with an empty disk replayed the chain from its genesis before it answered anything, and that is just when a rider may need one: the operator
has gone, and its followers with it. Eight cores replayed a follower's first 8 million payments in 42 s, so a day at the peak would take hours. A base node
will give anyone its state. But that holds no receipts, and a follower's receipts are linked from newest to oldest, each pointing into a log that only grows.

## The options

**A. Start from the checkpoint, and do without the past.** Then "unknown" would not mean that a payment was never made. Gateways act on that answer.

**B. Start from the checkpoint, and fill in a second log behind it.** Every query would have to cross the seam for ever, and the second log needs its own
execution, its own checkpoints and its own recovery.

**C. Replay from the genesis as before, and let a second Core answer meanwhile.** It starts from the checkpoint, keeps nothing, and is thrown
away when the first has caught up. The finished follower is exactly one that replayed everything.

Only C was built. It added no format on disk and no call to the API.

## The rules

- **The checkpoint is not believed.** The stand-in executes on from it and answers nothing until it comes to the header that records the checkpoint's roots,
  at most 24 blocks after the download. No root covers the entries that wait in the queue, so those are checked against the queue's own hash.
- **Balances, their proofs and all claims are whole.** The burn log is part of the state, and the base chain says which burns were paid.
- **Anything else is answered as the whole history would answer it, or not at all.** A request that it has seen take effect is certain, since that happens only
  once, and so is a deposit. One that it has not seen, or has seen fail, may have succeeded earlier. For those, and at the end of an older account's
  receipts, and for an old event cursor, it says `unavailable: the history is incomplete`. Clients already take that to another follower.
- **The one that answers changes only between two of the stand-in's blocks**, so heights never go back.

A random test runs a stand-in beside a whole follower through reorgs, and requires the same answer to every question that is not refused.

It is used when there are more than 2 million requests to replay for each worker, about a minute's work. `--max-replay` sets another number.

## What happened

Both tries were against a real cluster with 4 million accounts, loaded at 30,000/s, after 7 million payments, with `--max-replay 1`.

The first was on two cores of a machine with a load average above 100, and gave its first balance after 163 s. The replay from the genesis had taken half of the
cores from the stand-in. Now it rests whenever the stand-in is behind.

In the second, on eight cores, the stand-in was ready after 49 s, nearly all of it the wait for the header. Nothing in that depends on the length of the chain, except the
size of the state. This chain was so short that the replay had won, by 7 s, and the stand-in took over from it all the same, for half a second, by being one block ahead.
Now it retires if the follower is current first.

## The price

Until the history is whole, the process holds two of everything (2.3 GiB, against 1.3) and checks the newest blocks twice. A restart fetched a new checkpoint, until [the stand-in was saved too](../incidents/038-slow-rebase-sync-and-resend.md).
The replay can only catch up with the cores that the stand-in leaves, so on eight cores at 300,000/s it would hardly move. And the replay never sees the
forks that the stand-in saw: a subscriber with a cursor on one gets `void_above`, as it would from any other follower.
