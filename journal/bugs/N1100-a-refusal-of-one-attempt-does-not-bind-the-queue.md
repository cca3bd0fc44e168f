# N1100: a refusal of one attempt does not bind the queue

## How it showed

Going through the refusals for S1. A payment that waits in the queue, behind the deposit that opens its payee, was told `unknown_payee` and then paid. So was a plain nonce behind its top-up: 8 of 8 on real processes.

## Cause

No batch can record that refusal, nor `too_old`, nor the decline of a plain nonce, and the sequencer did not read the queue's newest blocks. It also repeated such a refusal after the queue had paid.

## Fix

None is told while the queue may have the request ([decision 351](../decisions/351-refusals-that-no-batch-records.md)). The same goes for a `nonce_used` whose rival a rebase has dropped.
Nor is a collect told one by a leader that has had no word of the base chain for 16 blocks, and so cannot know the queue.
We withheld it from admits too, at first. `TestABaseOutageThatIsLongerThanTheDeadlineShutsTheGatesUntilItEnds` failed: a gate must keep its verdict through an outage.

## Cost

Each replica reads the queue twice. A group of taps that holds one waits up to 100 ms after a block with entries.

## What is left

Bytes that are forced or sent again after the refusal, or that the sequencer has not yet seen in a block, are judged afresh. The chain must run any signed request that is forced (P3), and no batch can name a payee who has no account.

We built the one rule that ends it: never give these refusals. The marked test passed. But a mistyped payee, and every overdraft on a chain without orders, then has no verdict until its expiry, a day later, and the four "fails" cases of
`TestARequestThatWaitsInTheQueueIsNotRefused` failed. That is the worse bug, so it was undone. Our wallets pay again with the same order.

The simulation does not excuse a refusal in an outage, and failed at one of 1,500 new seeds. In 4801086 the replicas are cut off from block 25, and a request that is queued after that is told `unknown_payee` in block 49, and then paid.
By the code that must be an admit, which we did not trace.

## Tests

`TestARequestThatWaitsInTheQueueIsNotRefused`, `TestALeaderThatIsCutOffGivesNoRefusalThatTheQueueCouldOverturn`, `TestALeaderThatHasNotReadTheQueueGivesOnlyRefusalsThatBindIt` and `TestNobodyIsToldOfARefusalThatMayNotLast`.
The simulation excuses no charge of a request that was refused while it was queued. `TestATryThatWasRefusedForItsPayeeCannotBeForcedLater` is marked.
