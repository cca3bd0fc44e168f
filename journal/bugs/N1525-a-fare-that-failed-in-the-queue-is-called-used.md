# N1525: a fare that failed in the queue is called `already_used`

Narrowed.

**Found by** an internal review of a cluster's record.

**How it showed.** A forced fare succeeded in a batch that a reorg and an outage then abandoned. A fallback ran it, and it failed. Its very first admit was told `already_used`.

**Cause.** That is the answer to every dropped payment, unless it is the attempt that admitted it.

**Fix.** A try that no attempt admitted, and that is dropped for certain and declined, is told `declined`. Only the answer changes, and no state.

**What is left.** A provisional drop may yet be charged, so it is not called declined. A plain fare that she can now pay should be admitted. That changes what replicas compute, and was not tried.

**Tests.** `TestATryThatFailedInTheQueueIsNotCalledUsed`. `TestAPlainFareThatFailedInTheQueueIsNotCalledUsed` is marked.

## On version 5

On version 5, a forced request has other bytes than any ticket, and the sequencer keeps no book of drops.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestATryThatFailedInTheQueueLeavesItsOrderToTheNext`.
