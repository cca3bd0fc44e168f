# N92: a forced payment that had failed was charged beside its repeat from the same wallet

## How it showed

An internal review of the clients found it, with no fault and an honest operator. `kestrel force pay dave metro 60` failed in the queue. The rider heard so from her payee, and paid again from the same wallet
without running `status`. The payee then sent the old bytes, which were in a public block, and 120.00 was charged for a bill of 60.00.
The pages had the same gap until a poll had found the failure on a base node, and meanwhile gave "Processed" a green tick.

## Cause

Before signing, the command line looked for a forced request only until its block was out of a reorg's reach, and never asked how it ran. The pages did not look.

Three patches followed, and internal reviews of each were charged twice again: by a follower that said it took effect, with no base node answering, after a `force pay` that was interrupted before its answer,
when the payee had the bytes charged 40 blocks before the repeat, and [after a reorg](N181-a-reorg-ends-the-wait-for-a-forced-payment.md).
The last two had one cause. The wallet inferred how the run went from things that change: whether the nonce was used, and whether the inbox's clock had passed the entry.

## Fix

Both wallets follow one rule. **From the moment that a forced request may have run, on any fork, nothing of its kind to its payee is signed until a base node has executed that run.
Unless the receipt shows a success, it is then a declined request like any other.** So its repeat takes its nonce, or stops once with `check_declined` if that is used.

Neither fact can be taken back. A base node executes only what no reorg can reach. And a request has run on no fork if the clock is below its entry, and the tip has the fork number of the entry's block:
an entry runs at a depth of 64, so a reorg that drops the run leaves that block, and raises the tip's number. No count of blocks comes into it, and no follower is believed.

A receipt that the base nodes have lost counts as a failure. So does `nonce_used`, unless the wallet has a gate's confirmation of the same bytes.
The outbox notes a request as `offered` before it is submitted, and keeps it until it is judged or has expired. With no base node's answer the repeat ends with `unavailable`.
In the pages "Processed" is shown as a warning, except of a top-up, which cannot fail.

Holding up the next payment from the moment of forcing would be simpler still. But with the operator away, each forced payment to one payee would then wait half an hour for the one before.

## Cost

After a forced request has run, another to the same payee waits for up to 40 blocks, even if the first took effect and everybody is honest. A follower's word of a failure no longer shortens that.
If any reorg comes while the first is in the queue, the wait lasts until it has run and is executed, which with the operator away is up to D + 40 blocks. Exits, sweeps and `--nonce` do not wait.
The command line does the waiting itself, and the pages say to try again. If the payee takes a forced payment to a gate ahead of the queue, the next one to that payee may stop once.
Until a base node has answered about a forced request, the command line signs no other of that kind to that payee. Forcing writes the outbox once more.

## Tests

`TestAForcedPaymentThatFailedIsNotChargedBesideItsRepeat`, `TestAForcedPaymentIsNotRepeatedUntilABaseNodeShowsHowItWent` and `TestAForcedPaymentWhoseCommandWasKilledIsNotChargedBesideItsRepeat` in `test`.
`TestAForcedPaymentThatFailedAndWasThenChargedIsNotRepeatedWithoutAWarning` there too, and `web/test/forced.test.ts`.
The base node of the second test used to fail only `GetRollupAccount`. It now fails `GetReceipts` too, since that is what the wallet asks.
"a forced payment that has failed unseen is not charged beside its repeat", "a forced payment that a follower falsely says took effect is not charged beside its repeat" and "a forced payment whose outcome is not known gets no tick" in `web/test/once.test.ts`.
