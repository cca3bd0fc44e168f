# N1100: a refusal of one attempt does not bind the queue

## How it showed

Going through the refusals for S1. A payment that waits in the queue, behind the deposit that opens its payee, was told `unknown_payee` and then paid. So was a plain nonce behind its top-up: 8 of 8 on real processes.

## Cause

No batch can record that refusal, nor `too_old`, nor the decline of a plain nonce, and the sequencer did not read the queue's newest blocks. It also repeated such a refusal after the queue had paid.

## Fix

None is told while the queue may have the request ([decision 351](../decisions/351-refusals-that-no-batch-records.md)). The same goes for a `nonce_used` whose rival a rebase has dropped.

## Cost

Each replica reads the queue twice. A group of taps that holds one waits up to 100 ms after a block with entries.

## What is left

Bytes that are forced or sent again after the refusal, or that the sequencer has not yet seen in a block, as when it is cut off, are judged afresh. Only never giving these refusals would end that, and we judged that to be worse. Our wallets pay again with the same order.

## Tests

`TestARequestThatWaitsInTheQueueIsNotRefused`, `TestALeaderThatHasNotReadTheQueueGivesOnlyRefusalsThatBindIt` and `TestNobodyIsToldOfARefusalThatMayNotLast`.
The simulation excuses no charge of a request that was refused while it was queued. `TestATryThatWasRefusedForItsPayeeCannotBeForcedLater` is marked.
