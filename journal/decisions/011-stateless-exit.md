# 011: How does an exit resume after an interruption?

**This holds in part.** An exit still keeps no state. It has no nonce ([047](047-exit-replay-protection.md)), and takes its proofs from base nodes ([059](059-base-node-index.md)).

## The problem

`kestrel exit` runs on the worst day. The operator is dead or hostile, there may be
no follower, and the rider has a key, a base address and a laptop. It takes half an
hour, in which the lid may close and any step may be reorged away. To claim, it
needs a Merkle path, which takes the whole burn log.

## Where the state comes from

| option | cost at 4 million accounts and 30,000 payments/s |
| --- | --- |
| ask a follower | nothing, but there may be none |
| replay from the genesis | some 9 GB, and 40 minutes of one core, for each hour that the chain has run |
| one checkpoint, then follow the blocks | 2.5 MB/s and most of a core, for as long as the exit lasts |
| **a checkpoint before the burn, and another once it is final** | the genesis, 196 MB, and a few bytes an account twice |

The middle rows are arithmetic, from the costs in
[002](002-re-execution-or-proofs.md). The last was measured on a chain of
4 million accounts with the operator gone, over loopback, with two threads:
3.1 s from start to the burn being in a block, 7.1 s of CPU in all, and 930 MiB at
the peak. Replay remains, as `--replay`.

A checkpoint is of a block 40 deep, and the header that commits to it comes at 64.
Waiting for that header would add 24 blocks at each end. It is not needed: a burn
does no harm if the balance was misread, and the burn log only grows, so a newer
checkpoint can prove a burn against the root that the tip already records. The full
comparison happens during waits that are there anyway. Only the answer "nothing to
take out" has to wait for it.

## How it resumes

| option | why not |
| --- | --- |
| a file of progress | it is on the laptop that was lost, and after a reorg it is wrong |
| a nonce derived from the key, so that the burn can be looked up by its ID | the ID covers the expiry too, a second exit needs a second nonce, and a predictable nonce is one that other software might use |
| **read the queue** | chosen; it costs 163 bytes for each entry that is not yet final |

There is no sequence of steps to be partway through. At each block one function
compares what the chain shows with what should be there. Is there money that no
queued burn will take? A burn that is overdue? A final burn with no payout? It
supplies the missing thing. A reorg needs no code of its own beyond reading the
last 40 blocks of the queue again.

## The nonce

A hostile operator holds payments that the rider signed and it never posted. If one
has the burn's nonce, running it first voids the burn. So the nonce is random, and
at least 2^40 above the highest that is used.

A fixed high range looked simpler and is wrong. After one exit the wallet counts on
from that nonce, and a second draw from the same range may fall below it, into the
lowest gap of the window. An operator holding a couple of thousand payments can
post every other one and slide the window past that gap. So the leap is from
wherever the account stands.

The distance has a second use. Anyone may queue a rider's old signed request, so on
resuming, a burn of everything in the queue might be a decoy that the operator can
void, at the cost of a whole round. Only one far above the account's nonces is
taken as an exit's own.

## Money that keeps coming

A deposit behind the burn gets a second burn at once, so the two waits overlap. A
forced payment behind it does not: it may be unfunded, and strangers could use up
the rounds for nothing. The next checkpoint shows whether it was real. Before it
ends, the exit reads the batches posted since its checkpoint for any payment to
the rider, without verifying or running them, which can only err towards another
burn. A vendor who is paid every block never reaches zero, so there are three
rounds, and then a plain statement of what is left.

## How we know

The tests run the real rules in memory, making one block each time the exit looks,
so a reorg can be placed at the very last block at which it can reach a burn, a
fallback or a claim. Five bugs were planted to see that they can fail: a claim
taken as safe at 39 blocks, a queue read again only 38 back, a nearby nonce, a decoy
adopted, and recent batches left unread. Each was caught. `test/cli_test.go` repeats
the main cases on real processes, with SIGKILL.

## What is left

The genesis is most of the download, and the exit needs it only to find one index
and to hash the state. A base node that served one account's proof and the burn log
alone would bring this within reach of a phone. While the operator is posting at
the peak, the last look at recent batches is some 400 MB, and that was not measured.
