# 048: How does the mempool share a block fairly?

**This still holds.**

## The problem

The pool was first come, first served, and refused newcomers when full. Accounts were free, so 368,640 of them could keep the forced lane full for ever, and a rider
got in only by winning a race against a machine. Each patch so far, such as extra room for an account's first burn, had only raised the number of accounts needed.

## The rule

Each lane has a line for each owner, serves the lines round-robin, and orders a round by *turn*: the height at which the account was last served. A full lane
evicts what it would serve last. Whoever goes ahead of a rider gets a turn above hers, so each account does so at most once, however fast it sends.

Three details each broke that bound while we were writing it.

- **Whole quotas.** If an account's turn bought it its quota of 64, a round of 655,360 accounts would take 1,024 blocks. One each takes 16.
- **Transactions that never use their turn.** One that expires in the pool goes ahead of a rider, is refused, and leaves its sender at the front. So the pool checks each
  candidate before giving it a place, and drops whatever has expired after every block.
- **A reorg's leftovers.** Orphans went back into the pool unchecked, so postdated exits that a reorg injected held places for 16 blocks. The exhaustive search found this.

Priority decides only who gets a place. Within a block we keep the order of arrival, so that a payment which depends on an earlier one still finds it done.

## What it costs

`go test ./internal/chain -run xxx -bench FullLanes -benchtime 70x` keeps every lane full from 655,360 accounts, at the default shares. One run each, on a Xeon that was busy with
other work, and busier for the second:

| | Making a block | Refilling the pool | A reorg of 40 full blocks | Heap |
| --- | --- | --- | --- | --- |
| 8 blocks' worth in each lane, and a reorg that deletes its orphans' IDs at once (60 blocks) | 1,537 ms | 710 ms | 4,153 ms | 3.9 GiB |
| 2 blocks' worth in wide lanes, and IDs that are swept later (70 blocks) | 804 ms | 699 ms | 650 ms | 3.1 GiB |

The first is the code of "protocol, rules: protocol 2, with exits, turns and fees", and "chain: a smaller pool for wide lanes, and a reorg that forgets lazily" replaced it.

We had guessed that the heaps' comparisons would be the cost, and thought of a B-tree. It was cache misses, in visiting 1.7 million waiting transactions once a block. The pool had been
large so that newcomers would seldom be refused. Now that it evicts, its size buys a rider nothing: she sends again, and is as far ahead as before.

## A full block is begun early

Fairness makes a block dearer. In `drill exodus` the longest interval rose from 2.29-2.35 s to 2.72-2.87 s, in three runs of each. A block was begun when it was due, so the first full one
after an empty one was late by all of its making, and so was a new leader's first. The producer now begins a block 6 µs early for each transaction that it expects, and at most a fifth of the block time.

We first measured that time from the last large block. But a block that is early makes the next interval as much longer, so one slow measurement would have done the harm that it was meant to prevent.

## That was not the cause

On 8-core machines the longest interval was still 2.37 to 2.92 s in six runs, against 2.46 to 2.70 for the old pool. We had blamed the heaps. A profile showed the goroutine that makes blocks
busy for 7.7 s of 14, against 3.3, and 2.3 s of that was decoding claims. Calls had come to be proposed in pieces of 256, which is exactly one chunk of work, so the workers never shared any. A proposal's
pieces are now decoded together. The interval is then 2.42 to 2.77 s on 8 cores, and on 32 it is 2.24 to 2.39 s against 2.25 to 2.29.

Queueing still takes 27 blocks and not 25, and 28 to 30 on 8 cores. Some blocks are not full. Our guess is the player: ties go by index, so each of its calls holds some rider who goes last, the calls all end together,
and the next wave is late. Allowing it 1,024 calls at once and not 256 gave 30, 27 and 25 blocks, with longer intervals, so we left it. That was a change of one constant, and was not committed.
