# 540: What do the pages do in place of guessing which payments are one purchase?

**This still holds.**

**The problem.** The client took a new payment for the next try of an unpaid one to the same payee, looked through blocks and histories for a payment that had replaced a bill, and asked the other layer before each sending.
A record had 13 flags. Each guess had a counterexample: [N562](../bugs/N562-a-bill-was-paid-on-both-layers.md), [N1671](../bugs/N1671-a-press-outlasts-a-link-that-hangs.md), [N432](../bugs/N432-two-machines-took-one-payment-for-their-own.md), and a debt that was repaid twice because a ride paused its repayment.

**The choice.** A purchase is its order, by the same `step` as the command line's. The pages differ from it in these points.

| Question | Options | Chosen |
| --- | --- | --- |
| What do programs see of `unanswered`? | A new state; or `sending` with `paused` | The second. A program written for a release would take a state that it does not know for a failure |
| Is a confirmed payment that the operator has lost sent again unasked? | No; or the same bytes | The same bytes. Its payee was told that it holds |
| When are old records converted? | All at the first start; or each when it first changes | The second. Reading then needs no write, so a full store still opens. They keep their IDs as names, since `a67a205` gave one nonce to several payees |
| When does an idle till draw another order? | After half an hour, as before; or when a price is next typed | The second, or after twelve hours. Half an hour is just how long a forced bill takes |
| Does `parseOrder` read `bill1…`? | Yes, which keeps old programs running; or no | No. An old program would pass it to a transfer, which is N562 |
| Is the run of orders stored? | Yes, with leaps; or in memory | In memory ([N1120](../bugs/N1120-a-restored-store-can-repeat-a-tickets-order.md)) |
| At what height is an order drawn? | The tip; always 1,024 blocks lower; or the gateway's, while batches lag | The last. An operator that is cut off takes no order 64 blocks above what it knows, and every start now draws one. An order that is always low can lie under her window's floor |

**What failed.**

- A reorg now makes a posted payment `reverted`, where it used to fall back to `confirmed`. The balance then gave its money back to her while the operator was away. A test of the outage caught it, and a reverted tap now counts as spent.
- Forcing signs other bytes than the tap. A till that had shown the tap as confirmed kept it beside the forced try, and would have shown twice the price. The operator names no payer, so a later try that was never confirmed beside it is taken for the same payer's. That can only understate what was paid.
- The model's seed 367 had a reorg take another device's try, and this device then sent its own, which no block had held. With a listed payee the float could have paid him a second time. `step` now puts back only the wallet's own newest try, and the history has a test of its own.
- A follower that named an ever newer block for a payment kept it `posted` for good, so that she could not force it. The first block that it names on a fork now binds it.
- A provisional drop was first treated as a plain refusal. "Try again" then sent the same bytes, which get no verdict. Any drop now spends the try.
- Twelve declined payments with no order are now twelve orders, and each leaves a gap. Below version 5 one of them got `busy`, which lasts a minute. "Try again" keeps the order and leaves none.

**The model** (`web/test/model.test.ts`) runs the real client against a chain in memory. It loses each call and each answer and crashes at each write, for five kinds of purchase through a reorg, and draws histories of two devices. Seeds 1 to 3,100 were run once, and 367 was the one failure.
Seven faults were planted, and it caught each: no flush, a new order for a retry, an unasked resend, a bill taken by a transfer, expiry by the wrong clock, early finality, and no put-back. Its nodes are honest but for two tests, so most lies are tested on a cluster.

**Lines.** The client went from 6,793 to 6,033 lines, and its parts for purchases from 2,678 to about 1,830. The tests went from 11,782 to about 9,630.
