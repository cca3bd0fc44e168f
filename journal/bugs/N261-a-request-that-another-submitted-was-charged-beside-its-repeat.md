# N261: a request from `--sign-only` that somebody else submitted was charged beside its repeat

## How it showed

An internal review of the clients suspected it, and a test bore it out. The bytes of `force pay --sign-only` were submitted by another, and failed in the queue. The rider paid again from the same wallet
with a new nonce, and a gate then took the old bytes too. The same went for a transfer, deposit or forced payment that a reorg dropped.

## Cause

The wallet looked on the base chain only for what it had itself sent there.

## Fix

A request for the base chain is noted as `offered` when it is signed. From there on it comes under [N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) and [N252](N252-an-interrupted-request-was-charged-beside-its-repeat.md).

## Cost

Until such a request is in a block or has expired, each of its kind to its payee takes one more call to a base node, and is not signed without one.
If it is kept back through a reorg, the next one to its payee stops once, and then takes its nonce.

## Tests

`TestAForcedPaymentThatAnotherSubmittedIsNotChargedBesideItsRepeat`, and the cases "only signed" of `TestWhatAReorgDroppedUnseenIsNotChargedBesideItsRepeat`, in `test`.
