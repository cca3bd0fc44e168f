# N1100: a refusal of one attempt does not bind the queue

## How it showed

Going through the refusals for S1. A payment that waits in the queue, behind the deposit that opens its payee, is told `unknown_payee` and then paid.

## Cause

No batch can record that refusal, nor `too_old`, nor the decline of a plain nonce. The sequencer does not read the queue's newest 40 blocks.

## What is left

No fix has been tried. A gateway could ask a follower whether the bytes are queued before it passes on such a refusal. To pay again with the same order is safe.

## Tests

`TestTheQueueDoesNotPayATryThatWasRefusedForItsPayee`, marked.
