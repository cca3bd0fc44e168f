# B8: A declined payment was charged beside its repeat, on the command line

## How it showed

1. A forced payment waited in the queue while the wallet made 256 others. It failed, its repeat got a new nonce, and anyone could run the old bytes.
2. A gateway declined 20.00, and confirmed 1.00 and then 19.00 to the same payee. It ran the 20.00 and the 19.00.
3. A gateway declined a payment, and the rider made it again on another device. It ran both. **This is still open.**

## Cause

The outbox kept only what was already declined, and took only the very same amount for a repeat. Another device has no outbox in common with the first.

## Fix

The outbox forgets a request once a base node shows that its nonce is used or that it has expired. A wallet with no base node can prove neither, so beyond 1,024 requests it also forgets the oldest
that it was told were taken. It never forgets one that is declined, queued or unanswered.

A repeat is any request of the same kind to the same payee. A nonce is closed to repeats only by a confirmed request to that payee for at least as much: whichever of the two the operator then runs,
the rider pays no more than she was told.

An internal review then found two more ways to be forgotten. Thirty-two refusals of payments to other payees pushed a declined one out of its nonce; now one goes only if another declined one covers it.
And a full outbox forgot a whole nonce when one of its requests had expired, though the repeat was still valid; now all of them must be dead.
**Still open:** a payment that was falsely confirmed, and is shown as gone only after 1,024 others that no base node has proved, is no longer there to guard its repeat.

## Why another device cannot know

Take two histories. In one, the first device has signed nothing. In the other it has signed a payment with nonce n, and a gateway has declined it and kept the bytes. The base chain, the followers and the second
device's disk are the same in both, and the gateway answers alike, so the second device signs the same nonce m in both. The payment is safe only if m is n. But n need not be the account's next nonce on the
base chain: the first device may have payments that are confirmed, queued or only signed, and the gateway can hold back any of them. No choice of m is right for every n.

Taking the base chain's next nonce would cover the one case in which the first device had nothing else outstanding. It would also make every honest payment from a second device fail for 40 blocks after each one
from the first. We did not take that. Each phone of a seed has its own key, and the documents say that only the same wallet protects a repeat.

## Cost

After a decline and a smaller payment to the same payee, further payments to that payee are refused with `nonce_used` for some 40 blocks, or until the wallet can reach a base node.
Once the outbox holds 256 requests, each payment asks a base node one more question. The file can be four times as long as before, and longer if many requests are unanswered.

## Tests

`TestTheWalletRemembersAFailedPaymentThroughManyOthers` and `TestTheWalletIsNotChargedBesideADeclinedPayment` in `test`; `TestTheNonceOfARepeat` and `TestTheOutboxKeepsARequestWithNoAnswer` in `internal/wallet`.
`TestADeclinedPaymentIsNotChargedBesideItsRepeatFromAnotherDevice` is expected to fail.
The review added `TestRefusalsOfOtherPayeesDoNotFlushADeclinedPayment` and `TestAnExpiredRequestDoesNotTakeItsRepeatOutOfTheOutbox`. `TestAPaymentThatIsDeclinedLateStillGuardsItsRepeat` is expected to fail.
