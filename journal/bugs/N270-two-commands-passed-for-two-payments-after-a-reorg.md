# N270: two commands both ended with status 0, and only one payment was made

## How it showed

An internal review of the fix for [N252](N252-an-interrupted-request-was-charged-beside-its-repeat.md) found it. Two deliberate transfers of 5.00 ran at once, with a reorg of one block between their starts.
Both printed the same ID as posted, and the payee got 5.00. So did two forced payments that waited for an earlier one, with a reorg at any time in that wait.

## Cause

The second command found the first's request in no block, and the tip on another fork. It took the nonce without a word, and so signed the same bytes.
And the fork that a request was noted with was that of the command's start, so one that was signed after a wait looked reorged at once.

## Fix

The fork is asked for just before signing. And the wallet cannot tell a request that a reorg has dropped from one that is on its way, so it no longer chooses in silence:
the command that retracts one stops with `check_declined`, and says to wait for the first, or to run it again to replace that.

## Cost

One more call to a base node for each request that goes to the base chain. The repeat of an interrupted request that a reorg has dropped must be run twice.
A script that runs the second again at once, before any block has the first, does replace the first.

## Tests

`TestAnOrderDoesNotPassForOneThatWasOnItsWayDuringAReorg` and `TestAReorgBeforeARequestIsSignedDoesNotRetractIt` in `test`.
