# C10: The operator could put an exit behind dust, and slow the blocks down

The chain's part is fixed. One case is open in `kestrel exit`.

## How it showed

The review of c93af6f found both. The operator ran a withdrawal that it had held back just ahead of the rider's exit, and her money waited 101 blocks behind dust where the bound was 2.
A block of payments that each skip a nonce took 4 s to execute, and not 0.1.

## Cause

Only the claims of exits took turns by account, and the rest went after them, by the index of their burn. And each such payment copied a nonce window of 16 KiB twice, even if it then failed.

## Fix

All claims take turns by the account that burned. Within an account's line the claims of its exits go first, so that nobody can spend her turn on an old withdrawal of hers.

A nonce is tested without a copy. A window of 32 gaps or more is copied once after each clone of its table, and then changed in place. `Table.Nonces` hands out a copy.

## Cost

The same commands make other blocks, which is covered by the version that [A1](A1-restarted-node-made-other-blocks.md) raised. The bound on an exit's claim is what it was, but accounts that claim dust now
get their one place in a round too, so in a crowd it comes nearer to that bound. If several withdrawals of hers took the money, each takes a round.
A wide window may hold a quarter more memory than its gaps need. The full block takes 0.3 s.

## What is left

An internal review of the fix, on real processes, made the dust out to her key. `kestrel exit` lists the oldest 64 burns that pay her, so it ended as complete, with `more_burns`, and without her withdrawal.
`kestrel claim` then had it paid in two blocks. On a production chain each such burn pays her at least the opening fee. No fix has been tried: a base node would have to list a key's own burns apart, as it does its exits.
`TestDustToTheKeyDoesNotHideHerOwnWithdrawal` is expected to fail.

## Tests

`TestAHeldBackWithdrawalDoesNotPutAnExitBehindDust` in `internal/base`, three new floods of `TestNoFloodKeepsAnyoneOutForMoreThanOneRound`, and `TestTheClaimOfAnExitTakesThePlaceOfItsOwnersOtherClaim`.
`TestAFullBlockOfPaymentsIsExecutedInABlocksTime` counts processor time, so CI runs it without the race detector, under which it takes 4 s. `TestWideWindowsAreSharedWithNobody` guards the change in place.

Three tests stated the old order, and state the new one: a script in `turns.txt`, the bridge's test of activity, and the oracle's check of progress. That check now counts any account's claim as its turn.
Its bound is unchanged, and it no longer lets the rider go ahead of herself.
