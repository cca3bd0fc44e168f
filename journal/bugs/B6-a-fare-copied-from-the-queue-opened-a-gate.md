# A fare copied from the forced queue opens a gate for a stranger

This bug is open.

## How it showed

A stranger read a payment that waited in the queue, or had failed there, and showed it at a gate. The gate opened, and the rider paid.

## Cause

A gate asks for nothing but the signed payment, and the queue makes those bytes public before they have taken effect.

## Fix

None has been tried. An admit should carry a proof from the payer that is never posted, such as a second signature over the payment's ID, and the gateway should check it.

## Tests

These are expected to fail:

- `TestAPaymentCopiedFromTheQueueOpensNoGate`, in `test/example_gate_strangers_test.go`
- `TestAFareCopiedFromTheQueueOpensNoGate`, in `test/operating_test.go`
