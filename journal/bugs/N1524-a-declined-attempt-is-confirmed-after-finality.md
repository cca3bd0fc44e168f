# N1524: a declined attempt's copy is confirmed once another attempt's payment is final

Gone with protocol 5.

**Found by** an internal review of a cluster's record, 13 times in 4 runs.

**How it shows.** A collect with a plain nonce is declined. She tops up, and another attempt pays the same bytes. A copy of the first is declined until that is final, and then confirmed, which breaks promise 28. It is true of the payment, which is charged once.

**Cause.** The machine forgets a final payment, and so whether an attempt or the queue made it. In the second case the old refusal would be a wrong answer ([N1100](N1100-a-refusal-of-one-attempt-does-not-bind-the-queue.md)).

**What was tried.** To keep the refusal is the attempt that [N314](N314-a-late-copy-gets-another-reason.md) describes. It told `insufficient_funds` of a fare that the queue had paid, and was undone.

**Test.** `TestADeclinedAttemptStaysSoOnceAnothersPaymentIsFinal` is marked.

## On version 5

On version 5, the refusal is a void, so no other attempt can pay the same bytes.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestACopyOfARefusedTapIsRefusedUnderAnyAttempt`.
