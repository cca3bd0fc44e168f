# A stolen sequencer key shuts the gates for good, while `status` says healthy

This bug is open.

## How it showed

The review of c93af6f found it.

With the key, a thief posted a batch of 211 bytes in each block. Gates were turned away, the fares confirmed until then stayed `confirmed`, and `status` saw nothing wrong. Riders could still exit.

## Cause

The posting lag counts anyone's signed batch, and `status` ignores a leader that has stopped confirming. The key is fixed at genesis, so revoking a machine does not take it away.

## Fix

None has been tried. `status` and an alert should say what has happened, and each fare should get a true status. A key that can be replaced needs a change of protocol.

## Tests

These are expected to fail:

- `TestAStolenSequencerKeyDoesNotGoUnnoticed`, in `test/operating_test.go`
