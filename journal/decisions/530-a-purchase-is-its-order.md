# 530: How does a wallet know which payments are one purchase?

**This holds in part.** A purchase is still its order. `bill1…` is gone, and base money has its own orders ([630](630-an-order-names-its-layer.md)).

## The problem

It guessed. A command with no order took that of an earlier unpaid payment to the same payee, looked for payments that might have replaced a bill, and asked the other layer before each sending.
Thirteen flags on a request steered that, and each guess needed another to correct it: B1 to B3, B8, W2, N1640 to N1670. N562 and N432 could not be closed at all.

## Options

| | What goes wrong |
| --- | --- |
| Go on guessing, and ask the other layer | A request that is on its way is known to no node (N562) |
| Let the order name its layer | Its 28 bits are all used by refunds, and it would take a new rule |
| Make every order a bill | `transfer --order $(kestrel order)`, which the manual shows, would stop working |
| **A purchase is its order, and a bill is an order that only the rollup pays** | A repeat must name its order. Two devices can still race with an `ord1…`, so payees hand out only `bill1…` |

## The design

`purchase.Step` takes one of 16 states and one of six events. Its one idea is that a higher try is always safe, so it never needs to know why an earlier one failed, and never leads to another order.
`track` turns the nodes' answers into events, and `send` stores a step before it acts on it. A payout's rows take the same path. The pages run the same transcripts, `docs/purchase-cases.json`.

One stop remains: a command with no order, while a purchase of that kind to that payee has no verdict. It sends nothing and takes neither for the other. Without it, a script that repeats a command after status 4 would pay twice.

Two things that were meant to go stayed. The command line still counts on from its last order, since each command is a start, and a fresh draw at each would cost the account a gap for every payment.
And a running command still holds a lock, or commands that run side by side would stop each other. Plain orders are still drawn on a chain whose orders are off, where nothing else runs.

## What failed, and wrong guesses

- **A follower's word that an order is paid** was first taken like any other. A liar could then have kept a forced payment from being signed. It now counts only once the operator or a base node has said that the order is closed.
- **A reorg of another device's payment** made a wallet send its own try unasked. The pages' model found it. A payment now says whether it is the wallet's newest try.
- **A confirmed purchase always sent its newest try again,** even a forced one that had expired, so it could never be forced. Seed 271 of 300 found that.
- **Looking before each rerun of a payout** used up a try each time on an empty account, since a look shows the last try as spent. A row that the balance does not cover is no longer sent, unless it may have been paid.
- **Asking followers for an office's refund** paid one twice when they all hid it and no office was named; an existing test showed that. `GetOrder` with no payer now lists the keys with that number, and a base node vouches for it.
- **Asking the other layer nothing at all** had three old failing cases charge twice with no race, since programs hand out what `kestrel order` prints. So a command that names an `ord1…` asks once, in 35 lines, and is refused if that layer shows it closed. It holds nothing for silence, and a bill asks nobody.

## What it costs

No node finds a transfer or deposit by its order. So a payout's deposit takes an expiry that follows from its order, which lets any copy of the payout work out its ID before it gives the row a new order.
A row that is paid by hand in base money, or on the other layer, is seen only by the wallet that paid it.

## How it is checked

`lab/wallettest` runs the real rules in memory, on versions 4 and 5. The models in `internal/wallet/send` and `internal/payout` lose requests and answers, crash before and after each write, put back old wallets, and use two devices,
with reorgs and an operator that is dead, denies what it charges, or confirms what it forgets. They judge each lasting state against the chain. The operator and follower there are stand-ins; `test/purchases_test.go` has one real case of each fault.

Of six bugs that were planted, the models' usual 24 seeds caught four. One more showed that nothing checked when a payment is called final, which they now do. The last, the put-back of another device's payment, is caught only by the transcripts.

Without tests, `wallet` and `payout` went from 9,115 lines to 8,648. That is far from the third that was hoped for: 3,438 lines went and 2,971 came, most of them for the store, the step and the batched sending. `status ID` still weighs each party's report by itself, since it has no order to ask about.
