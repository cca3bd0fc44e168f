# B14: After a reorg, `watch` marked a confirmed payment as declined

## How it showed

The review of c93af6f found it.

A reorg took the batch of a confirmed payment while `kestrel watch` ran on the payer's wallet. The operator posted it again, but her next payment took its nonce, and was refused with `nonce_used` for 40 blocks.
A stranger's failed copy of her payment did the same, in `watch` or `history`.

## Cause

Each `reverted` or failed line was taken for the fate of its request, and nothing took the mark back.

## Fix

A reverted line of a feed declines nothing. A confirmation outlives its batch, and whether a base transaction is back is looked up when the wallet next signs (B2). A failed line does not decline a
confirmed request if it is a copy that found the nonce used, a run from before the confirmation, or beside a proved success. A wait notes only how it ends, and not a reorg that it has outlasted.

An internal review then found that this had opened a hole: a follower could show a payment as `reverted`, the rider would make it again, and both were charged. Such a payment is now marked as retracted
until a line or a status shows it again. Its nonce is not open, so other payments go on, but a repeat takes it.

## Cost

Between the `reverted` line and the next `posted`, a payment to the same payee is refused with `nonce_used`. If `watch` is stopped between them and nothing shows the payment again,
that lasts until a base node shows the nonce used, and the next payment then stops once with `check_declined`. A feed reads the outbox for each message that has events.

## Tests

`TestTheWalletPaysOnAfterAReorgThatWatchHasSeen` in `test`, and `TestALineOfAFeedDeclinesOnlyWhatHasFailed` in `internal/wallet`.
The review added `TestAPaymentThatAFeedTookBackIsNotChargedBesideItsRepeat`.
