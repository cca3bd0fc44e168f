# D9: `--wait` could wait for ever, and an operator could leave a rider's other devices unable to pay

## How it showed

The review of c93af6f found it.

- `status ID --wait=final` of a dropped transfer said `posted` for ever if a follower was down.
- A follower that said "posted", and not where, outranked a proved failure for ever. `pay --wait=final` of a false confirmation never ended.
- An operator reported a next nonce of 2^62. Once one device had used it, every other was held to that bound, and got `nonce_used`.

## Cause

A wait wanted everybody's answer even where only the base chain's counts, and put no limit on a word that nobody could check. The bound on a reported nonce was a constant, which an account could pass.

## Fix

Only the base chain is heeded on whether it holds a transfer or a deposit. A report of `posted` with no position is a lie. A wait that has gone on others' word for the deadline and 128 blocks, by both the clock and
the chain's height, ends with status 4.

A reported nonce is believed up to 2^32 above the one that a base node shows. That question is asked only above 2^32, so honest payments never wait for it. With no base node the bound is still 2^62.

## Cost

A wait through an outage of the operator that is longer than the deadline now ends with status 4, and can be taken up again. After a lie, another device can still be refused for the 40 blocks that a base node trails.

## Tests

In `test`: `TestTheWalletStopsWaitingForADroppedTransferThoughAFollowerIsDown`, `TestWaitEndsThoughAFollowerDeniesAFailure`, `TestAWaitEndsThoughAConfirmationIsFalse`,
`TestTheWalletPaysFromAnotherDeviceAfterAFalseNonce` and `TestAnotherDevicePaysFromAnAccountThatWasLedToAHighNonce`.
