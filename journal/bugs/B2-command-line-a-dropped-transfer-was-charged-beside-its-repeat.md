# B2: A transfer or deposit that a reorg dropped was charged beside its repeat, on the command line

## How it showed

The review of c93af6f found it.

A reorg dropped a transfer, and the rider made it again. The payee sent the orphaned bytes, which were public and valid for a day, and was paid twice.

## Cause

Only payments and burns went into the outbox. A transfer or deposit always took a new nonce from the counter, and left the old one in a gap.

## Fix

Every request goes into the outbox, under its layer, and one rule chooses nonces on both (`docs/repeat-cases.json`). The rider may learn of a reorg from her payee and never run `status`, so before
it signs, the wallet asks the base chain for each recent request that the new one may repeat (`internal/wallet/reorged.go`). That covers forced requests too.

- If no block holds it, the repeat takes its nonce.
- If it had been shown as gone and is back, the command stops once with `check_declined`.
- The nonce is let go once a request of this wallet that has it is 40 deep. A base node cannot list an account's gaps on the base layer, so if another machine has used the nonce, the wallet notes the
  tip at which it was refused with `nonce_used`, and lets go when that very block is 40 deep.

A sweep heeds none of this. All that it signs pays one key, and it must not wait while a thief spends.

An internal review then found that the wallet looked only for what its own command had seen taken. If that was interrupted, or only signed, and `status` then showed the transfer in a block, a reorg went unnoticed
and the repeat was charged too. `status` now notes that it has seen the request in a block.

## Cost

A transfer or deposit takes one more call to a base node, two more writes to disk, and a call for each recent one to the same payee. A repeat whose nonce went to another request waits 40 blocks.
Two deliberate transfers to one payee with a reorg between them become one, and `status` shows the first as `not_found`.
The outbox file has version 2. The first version is still read, and an older program says that the new one is damaged.

## Tests

`TestTheWalletChargesADroppedTransferOnlyOnce` and `TestWhatAReorgDroppedIsNotChargedBesideItsRepeat` in `test`; `TestTheNonceOfARepeat` and `TestAnOutboxOfAnotherVersion` in `internal/wallet`.
The review added `TestATransferThatOnlyStatusSawIsNotChargedBesideItsRepeat`.
