# N382: a block of forged batches took the cores from the next block

## How it showed

An internal review of [D13](D13-p9-and-p10-were-never-shown-at-full-size.md) timed each header of `drill lockout`. Most of the late ones came just after blocks in which the operator's forgeries
had their whole share. In a trace of such a stretch, the goroutine that makes blocks waited for a core for up to 206 ms of a second, and for 23 to 58 ms in the quieter ones.

## Cause

Callers get only a part of the workers, but a verifier that is behind takes all of them, on top of that. Go gives the making of a block no priority.

## Fix

The verifier begins no group of signatures while a command makes blocks. Settlement is not held back: what it finds unverified, it verifies itself, as before.

## Cost

Batches are verified in the rest of each block's time. With full lanes that is some three quarters of it, so a node that is short of cores gives batches less room sooner. That was not measured.

## Tests

`TestNoBatchIsVerifiedWhileABlockIsBeingMade`, in `internal/base`.
