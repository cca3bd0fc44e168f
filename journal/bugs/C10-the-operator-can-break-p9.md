# The operator can put an exit behind dust, and slow the blocks down

This bug is open.

## How it showed

It ran a withdrawal that it had held back just ahead of the rider's exit, and her money waited 101 blocks behind dust where the bound was 2. A block of payments that each skip a nonce took 4 s to execute, and not 0.1.

## Cause

Only the claims of exits get a turn by account. And each such payment copies a nonce window of 16 KiB.

## Fix

None has been tried. All claims should take turns by their burn's sender, and a window should be changed in place.

## Tests

These are expected to fail:

- `TestAHeldBackWithdrawalDoesNotPutAnExitBehindDust`, in `internal/base/free_requests_test.go`
- `TestNonceGapsDoNotSlowBlocksDown`, in `internal/base/nonce_gaps_test.go`
- `TestAFullBlockOfPaymentsIsExecutedInABlocksTime`, in `internal/rules/settlement/nonce_gaps_linux_test.go`
