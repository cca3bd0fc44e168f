# N91: `status` marked a paid payment as declined when those it asked could not see it

## How it showed

An internal review of the clients found it, with no fault. `status` of a payment that had just been confirmed ended with 4 if it asked only base nodes, and with `not_found` if it asked a follower too. Either way
every next payment was refused with `nonce_used` for 40 blocks. With only a gateway, `status` said `not_found` of the wallet's own final payment, and its payments were refused from then on.

## Cause

`Status` noted the decline before it asked whether the denial could be trusted, and it doubted only a denial by base nodes alone.

## Fix

A payment or burn of this wallet's is denied only by the operator together with a follower, or with a base node that shows its nonce unused. Base nodes alone can deny one that has expired unused,
or that a reorg took out of the queue. Otherwise the answer is `outcome_unknown`, and nothing is declined. If it was never confirmed to this wallet, as with `--sign-only` or a lost answer, a repeat takes its nonce, and other payments go on.

The first fix left out a payment that had been declined. An internal review of it had the payee send such bytes again, and `status` said `not_found` of them once they were final.
They now come under the same rule. A used nonce allows a denial only if a base node shows that another of this wallet's requests took it.

## Cost

A wallet with only a gateway, or only base nodes, is no longer told `not_found` of a payment that never arrived, or was declined. It can send the same bytes, or repeat it.

## Tests

`TestAStatusThatCannotSeeAPaymentDoesNotDeclineIt` and `TestStatusDoesNotDenyADeclinedPaymentThatWasChargedAfterAll` in `test`.
