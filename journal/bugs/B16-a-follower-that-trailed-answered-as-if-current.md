# B16: A follower that trailed, or had been suspended, answered as if it were current

## How it showed

The review of c93af6f found it.

A follower at block 0, which had heard of block 3, said that it knew nothing of a deposit in block 1. A history named no height, although the documents
said that every answer does. And with the clock readings of a machine that has slept for 8 hours, a follower called itself current.

## Cause

A follower may trail by four blocks without being behind, since at the peak it always trails by two. It applied that allowance to denials too, which
callers take to mean that something did not happen. It measured silence by the monotonic clock alone, which stops during a suspend.

## Fix

Before a follower says that it knows nothing of an ID, an account or a cursor, it waits until it has executed every block that it had heard of when
the call came, and looks again. After 5 s it says `unavailable`. Other answers are true of the height that they name and do not wait, and a history now names one.
Silence is measured by whichever clock has moved more.

A gateway asks about many payments in one call, and one unknown ID must not hold up the verdicts of the rest. It already compares the answer's `posted_position`
with its own, so it sets the new `no_wait`.

A follower still hears of a block up to a quarter of a second late, or 5 s if it is losing the base chain. `GetClaims` does not wait, since its `not_found` means "not yet" too.

## Cost

At the peak a call that names an unknown ID or account can wait a block or two, where it was answered at once. That was not measured. A wall clock that is set
forward by over 5 s makes a follower unavailable until its next poll. `GetStatusRequest` and `GetHistoryResponse` each have one new field, which older parties ignore.

## Tests

`TestTheWalletIsNotToldByATrailingFollowerThatADepositIsUnknown` and `TestAFollowerThatWasSuspendedKnowsThatItIsBehind` showed the bug.
`TestAFollowerThatTrailsDeniesNoAccountAndNamesItsHeight` and `TestAFollowerThatWasSuspendedReachesTheTipBeforeItAnswers` are new.
