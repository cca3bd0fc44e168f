# N182: with no `--timeout`, the wait for a forced payment ends after 30 s

## How it showed

An internal review of the fix for [N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) paid a payee just after a forced payment to the same one had taken effect, with blocks of 2 s.
`kestrel pay` ended with `unavailable` after 30 s, unsigned. docs/cli.md says that it waits for up to 40 blocks, and that without `--timeout` a wait for blocks has no limit. With `--timeout 3m` it is confirmed.

## Cause

`rider.sign` gave all of signing the 30 s of one answer, and the wait was inside that. Forty blocks take 80 s, but only 2 s in most tests.

## Fix

`Sign` no longer waits: it refuses with `ErrForcedUnjudged`. The command says what it is waiting for, waits with no limit but `--timeout`, and then begins to sign anew. The pages never waited: they say to try again.

## Cost

Like any other wait for blocks, this one does not end if the base nodes fall silent during it.

## Tests

`TestWithNoTimeoutAPaymentWaitsForTheForcedOneBeforeIt` on real processes.
