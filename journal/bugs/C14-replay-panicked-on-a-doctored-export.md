# C14: `kestrel replay` panicked on a doctored export

## How it showed

The review of c93af6f found it.

An export whose first block held two unsigned deposits of 2^64 − 1 ended `replay` with `a balance exceeds all the money there is`, where it should say `mismatch`.

## Cause

Signatures are checked some blocks ahead of execution, with a second state that numbers new accounts. That state was credited with each opening deposit before anything had checked it.

## Fix

It is told only of the deposit's key, with an amount of 0. The bridge refuses the block when its turn comes.

## Cost

None.

## Tests

`TestAnExportWhoseDepositsOverflowIsAMismatch` in `internal/replay`.
