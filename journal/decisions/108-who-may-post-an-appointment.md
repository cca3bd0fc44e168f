# 108: Where are an appointment and a batch checked?

**This still holds.**

## The problem

A batch's signature was checked once, by the node that took it, against the genesis. With appointments the right key depends on the fork and the block.
A thief's batch may wait in the mempool while the appointment is mined, and a reorg may take the appointment from under its successor's batches.

And on a chain with no cold key, the genesis sequencer's key signs epoch 1. Whoever has stolen that could name a cold key of his own, and keep the chain.

## The signature

The bridge has the last word, so mining, reorgs and `replay` share one check. The question was what a node should check before it.

| | What goes wrong |
| --- | --- |
| Nothing | Every forgery costs a signature check under the tip's lock, which the next block waits for |
| The tip's key | The old key's last batch, sent again, hears `bad_signature` and not its first answer |
| The tip's key, as this node last saw it | A node that trails also refuses the new key's batches, and a refusal is a verdict |
| **The key of any mandate since the final block, and a read index before a refusal** | A batch's signature is checked more than once. A node that is cut off says `unavailable` to a forgery |

These were reasoned, and not measured. `TestABatchNeedsTheMandateOfItsForkAndBlock` has the cases of the second and third rows.

## The token

A call of its own for epoch 1 would have been guarded like `Reorg`. But it would need its own retries, its own wait for a block, and its own sending again after a reorg, all of which `Submit` and `Land` have.
So `Submit` looks at the token when it meets epoch 1, in the one function that it shares with a reorg's `inject`. The other ways in lead there too, or are closed:
a follower's relay calls `Submit` and passes on no header, and only a base node's certificate opens the port on which members forward commands.

Epoch 1 needs the token every time, and not only until the chain has one. Otherwise a reorg that dropped the administrator's appointment would let the thief's in.

## Who learns of it, and when

`GetChain` gives the tip's mandate and the final one. `SubscribeQueue` tells of orders only once their block is fixed and the subscriber has had its entries, which is before any entry that they change.
Followers, `replay` and the loops that repair a node from its archive find the appointment in its block. No root covers the height from which orders run, so whoever loads a checkpoint compares that with the mandate.

## A wrong guess

The node first kept its own list of past appointments, with a section in the snapshot, to give first answers and the final mandate. It had to be unwound at a reorg by hand.
The bridge now keeps the last 256, and they unwind with their blocks like all else in it.
