# N254: after `check_declined`, `status` said `not_found` of the wallet's own final payment

## How it showed

An internal review of the clients found it, with honest nodes. A payment was declined, its payee sent it again, and it became final. The next `pay` stopped with `check_declined`.
The rider asked `status` of a gateway and base nodes, and got `not_found`, which means not paid. The one warning was used up, so a repeat was signed.

## Cause

The warning took the request out of the outbox, and [N91](N91-status-declined-a-payment-that-it-could-not-see.md)'s rule holds only for what is in it. An outbox of 256 forgot paid requests with the same result.

## Fix

The warning clears the request's marks, and leaves it in the outbox as `warned`. Without that mark, each `history` that listed its old failure brought the warning back.
Before a wallet first makes room in its outbox it leaves an empty file, `outbox/forgotten`.
From then on, with no follower, `status` ends with `outcome_unknown` for an ID that it does not know.

The pages keep a request that they have warned of, and deny no ID.

## Cost

Such a wallet needs a follower to be told `not_found` of a mistyped or foreign ID. After a `status` that ends in doubt, the next payment may stop with `check_declined` once more.

## Tests

`TestStatusDoesNotDenyAPaymentThatTheWalletHasWarnedOf` and `TestAHistoryDoesNotBringBackAWarningThatWasGiven` in `test`, and `TestAPaymentThatTheOutboxHasForgottenIsNotDenied` in `internal/wallet`.
