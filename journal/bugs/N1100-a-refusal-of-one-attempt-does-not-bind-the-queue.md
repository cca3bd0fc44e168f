# N1100: a refusal of one attempt does not bind the queue

## How it showed

Going through the refusals for S1. A payment that waits in the queue, behind the deposit that opens its payee, was told `unknown_payee` and then paid. So was a plain nonce behind its top-up: 8 of 8 on real processes.

## Cause

No batch can record that refusal, nor `too_old`, nor the decline of a plain nonce, and the sequencer did not read the queue's newest blocks. It also repeated such a refusal after the queue had paid.

## Fix

None is told while the queue may have the request ([decision 351](../decisions/351-refusals-that-no-batch-records.md)). The same goes for a `nonce_used` whose rival a rebase has dropped.
Nor is one told by a leader that has had no word of the base chain for 16 blocks, and so cannot know the queue.

For a time admits were excepted, since `TestABaseOutageThatIsLongerThanTheDeadlineShutsTheGatesUntilItEnds` wanted a gate to keep its refusal through an outage. The simulation then failed at one of 1,500 new seeds.
In 4801086 the replicas are cut off from block 25. A request that is queued after that comes as an admit in block 49, is told `unknown_payee`, and is paid by a fallback in block 65.
A leader cannot tell that cut from the test's outage, so the test asked for a wrong answer. It now demands `busy` in the outage, and the first refusal after it. The seed passes.

## Cost

Each replica reads the queue twice. A group of taps that holds one waits up to 100 ms after a block with entries.

## What is left

Bytes that are forced or sent again after the refusal, or that the sequencer has not yet seen in a block, are judged afresh. The chain must run any signed request that is forced (P3), and no batch can name a payee who has no account.

We built the one rule that ends it: never give these refusals. The marked test passed. But a mistyped payee, and every overdraft on a chain without orders, then has no verdict until its expiry, a day later, and the four "fails" cases of
`TestARequestThatWaitsInTheQueueIsNotRefused` failed. That is the worse bug, so it was undone. Our wallets pay again with the same order.

No other rule of the sequencer's can do it. Such a refusal leaves nothing on the chain, so base nodes cannot tell refused bytes from bytes that the operator has ignored, which they must run.
A new kind of operation that names a payee by key would let a batch record `unknown_payee` for a try. That changes the protocol for every node and replayer, does nothing for a plain nonce, and was not built.

An admit is still refused by a leader that is cut off if the upgrade is not finalized ([N1411](N1411-old-gates-opened-for-a-withheld-decline.md)), or if most base nodes say that the chain stands still. The simulation excuses neither, and seeds 52003377 and 52008593 fail for the first.
Seed 52002553 fails for a leader that had missed 13 blocks, where the simulation allows it 15 s and the sequencer allows itself 16 blocks.

## Tests

`TestARequestThatWaitsInTheQueueIsNotRefused`, `TestALeaderThatIsCutOffGivesNoRefusalThatTheQueueCouldOverturn`, `TestALeaderThatHasNotReadTheQueueGivesOnlyRefusalsThatBindIt` and `TestNobodyIsToldOfARefusalThatMayNotLast`.
The simulation excuses no charge of a request that was refused while it was queued. `TestATryThatWasRefusedForItsPayeeCannotBeForcedLater` is marked.

## On version 5

On version 5, the queue takes no tap, and every such refusal is a void (`TestOnVersion5AFareOpensOneGateAndARefusalIsNeverCharged`).

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestATapThatWasRefusedForItsPayeeIsNotChargedOnceHeOpens`.
