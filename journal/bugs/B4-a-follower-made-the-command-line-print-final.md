# B4: A follower could make the command line print `final`, and make `watch` count one fare many times

## How it showed

The review of c93af6f found it.

A follower put a newline and escape codes in a receipt's `kind`, and `watch`, `history` and `status` printed a line of its own making, which called a million final.
It could also send one real fare any number of times, or other people's payments, and `watch` passed each on as `final` on a base node's word.

An internal review of the first fix found that a recent claim could be shown again after each restart. It also suspected what a test then showed: if no base node gave its tip when
a feed with no cursor began, a follower could have any old payment shown as `final`, as if it had just been made.

## Cause

A server's words were shown as they came. And `watch` asked only whether an event was true, and not whether it was news, or of a watched account.

## Fix

- A kind, a poster and the failure of a run must be known words. Any other is left out, or becomes `no_effect`. A cursor must be up to 256 letters, digits, `-` and `_`.
- Every client takes a failure's code only if it is up to 40 small letters and underscores, and otherwise calls the outcome unknown. Details, the transport's errors and the cells of every table are cut to one printable line (`rpc.Plain`).
- `watch` refuses a verified event of an account that it does not watch. It shows final requests only in rising order of position, and a feed from now on begins after what is already final.
  It shows a claim once, unless it has shown it reverted, and only for the block that paid it.
- `history` demands falling positions. Both commands put how far they have got into the cursor that they print, so the check holds across pages and runs.

- A feed's cursor names the claims that it has shown within a reorg's reach of the last. It has room for 1,024, and says from which block on it lacks none. A claim below that block which it does not name is shown as `unverified`, so it is neither counted nor hidden.
- A feed with no cursor does not begin until a base node has given its tip. Nobody else can be believed on where now is.

A follower can still leave events out, as the documents say.

An internal review of that fix found that a follower could have a claim shown again and again, by saying that a reorg had taken it. A feed now asks a base node how deep each claim is, at the cost of one more call,
and forgets none that it has shown 40 deep (`TestAFollowerCannotVoidAClaimThatIsSafe`).

## Cost

The command line's cursors have a new form, with a version. Old ones are still read, and new ones are not for the API. A feed's cursor grows by 54 bytes for each recent claim.
`watch` with no cursor ends with status 3 if no base node answers in 30 seconds, where it used to begin.

## Tests

`TestTheWalletPrintsNoLineThatAFollowerWrote`, `TestWatchCountsAFinalPaymentOnce` and `TestAFollowerCannotHaveMoneyCountedTwice` in `test`; `TestAServersWordsComeOutBoundedAndPrintable` in `internal/rpc`.
`TestAFollowerCannotHaveAClaimCountedAgainAfterARestart` and `TestAFollowerCannotReplayOldPaymentsToAWatchThatStartsWithNoBaseNode` in `test`; `TestAFullCursorCountsNoClaimAgainAndHidesNone` in `internal/wallet`.
