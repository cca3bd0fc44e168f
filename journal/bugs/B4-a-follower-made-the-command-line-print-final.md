# B4: A follower could make the command line print `final`, and make `watch` count one fare many times

## How it showed

A follower put a newline and escape codes in a receipt's `kind`, and `watch`, `history` and `status` printed a line of its own making, which called a million final.
It could also send one real fare any number of times, or other people's payments, and `watch` passed each on as `final` on a base node's word.

## Cause

A server's words were shown as they came. And `watch` asked only whether an event was true, and not whether it was news, or of a watched account.

## Fix

- A kind, a poster and the failure of a run must be known words. Any other is left out, or becomes `no_effect`. A cursor must be up to 256 letters, digits, `-` and `_`.
- Every client takes a failure's code only if it is up to 40 small letters and underscores, and otherwise calls the outcome unknown. Details, the transport's errors and the cells of every table are cut to one printable line (`rpc.Plain`).
- `watch` refuses a verified event of an account that it does not watch. It shows final requests only in rising order of position, and a feed from now on begins after what is already final.
  It shows a claim once, unless it has shown it reverted, and only for the block that paid it.
- `history` demands falling positions. Both commands put how far they have got into the cursor that they print, so the check holds across pages and runs.

A cursor holds only a height for claims, so after each restart a follower can show once more a claim of the 40 blocks before the last one. A follower can still leave events out, as the documents say.

## Cost

The command line's cursors have a new form, with a version. Old ones are still read, and new ones are not for the API. `watch` asks a base node for its tip before it begins.

## Tests

`TestTheWalletPrintsNoLineThatAFollowerWrote`, `TestWatchCountsAFinalPaymentOnce` and `TestAFollowerCannotHaveMoneyCountedTwice` in `test`; `TestAServersWordsComeOutBoundedAndPrintable` in `internal/rpc`.
`TestAFollowerCannotHaveAClaimCountedAgainAfterARestart` shows the claim that comes again, and is expected to fail.
