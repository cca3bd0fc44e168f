# B14: After a reorg, `watch` marked a confirmed payment as declined

## How it showed

A reorg took the batch of a confirmed payment while `kestrel watch` ran on the payer's wallet. The operator posted it again, but her next payment took its nonce, and was refused with `nonce_used` for 40 blocks.
A stranger's failed copy of her payment did the same, in `watch` or `history`.

## Cause

Each `reverted` or failed line was taken for the fate of its request, and nothing took the mark back.

## Fix

A reverted line of a feed declines nothing. A confirmation outlives its batch, and whether a base transaction is back is looked up when the wallet next signs (B2). A failed line does not decline a
confirmed request if it is a copy that found the nonce used, a run from before the confirmation, or beside a proved success. A wait notes only how it ends, and not a reorg that it has outlasted.

## Cost

None.

## Tests

`TestTheWalletPaysOnAfterAReorgThatWatchHasSeen` in `test`, and `TestALineOfAFeedDeclinesOnlyWhatHasFailed` in `internal/wallet`.
