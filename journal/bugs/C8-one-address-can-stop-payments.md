# One address can stop every `Pay` with forgeries, or the gates with copies of one payment

This bug is open.

## How it showed

The review of c93af6f found it.

With 32,768 streams of forgeries from one address, none of 800 payments from wallets was confirmed in 2 s. Copies of one payment over 1,000 streams kept most gates waiting. Honest fares also starve behind forgeries on their own gate's stream.

## Cause

Signatures that are checked alone take turns by stream, and nothing counts an address's taps.

## Fix

None has been tried. Both should be shared by address, and a repeat should earn a stream nothing.

## Tests

These are expected to fail:

- `TestAFloodOfCopiesDoesNotTurnAnotherGateAway`, in `internal/gateway/copies_test.go`
- `TestOneAddressThatForgesCannotStopTheWallets`, in `test/attack_gateway_test.go`
- `TestOneAddressThatReplaysAPaymentCannotStopTheGates`, in `test/attack_gateway_test.go`
