# C10: The operator could put an exit behind dust, and slow the blocks down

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

## Dust that is made out to her key

An internal review of the fix, on real processes, made the dust out to her key. `kestrel exit` listed the oldest 64 burns that pay her, so it ended as complete, with `more_burns`, and without her withdrawal.
The pages listed 256, and then said that there was more.

A base node's index now lists each withdrawal under its sender and recipient too, and `GetBurns` takes a `sender`. When the list of all is too long, both exits read the list of her own to its end. Nobody else can add to that.
Calling such an exit incomplete would not have got her money out, and would have let any stranger keep an exit from being complete.

That costs a second record for each unpaid withdrawal, and a second deletion when it is paid. The index has format 2, so a base node makes an older one again when it first starts, and is not ready meanwhile: upgrade one at a time.
An older base node ignores `sender`, and the exit then reads and claims all of the dust. A withdrawal to her from another account is still one of the others, for `kestrel claim`.

## Tests

`TestDustToTheKeyDoesNotHideHerOwnWithdrawal` in `internal/wallet/exit`, `TestAnExitTakesHerOwnWithdrawalFromBehindDust` on real processes, and `web/test/dust.test.ts`.

`TestAHeldBackWithdrawalDoesNotPutAnExitBehindDust` in `internal/base`, three new floods of `TestNoFloodKeepsAnyoneOutForMoreThanOneRound`, and `TestTheClaimOfAnExitTakesThePlaceOfItsOwnersOtherClaim`.
`TestAFullBlockOfPaymentsIsExecutedInABlocksTime` counts processor time, so CI runs it without the race detector, under which it takes 4 s. `TestWideWindowsAreSharedWithNobody` guards the change in place.

Three tests stated the old order, and state the new one: a script in `turns.txt`, the bridge's test of activity, and the oracle's check of progress. That check now counts any account's claim as its turn.
Its bound is unchanged, and it no longer lets the rider go ahead of herself.
