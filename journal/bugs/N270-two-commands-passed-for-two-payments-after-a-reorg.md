# N270: two commands both ended with status 0, and only one payment was made

## How it showed

An internal review of the fix for [N252](N252-an-interrupted-request-was-charged-beside-its-repeat.md) found it. Two deliberate transfers of 5.00 ran at once, with a reorg of one block between their starts.
Both printed the same ID as posted, and the payee got 5.00. So did two forced payments that waited for an earlier one, with a reorg at any time in that wait.

A later internal review, of that fix, followed the new message with a forced payment: it waited until a block had the first, which another wallet sent. The second still took its nonce, and ended with status 0.

## Cause

The second command found the first's request in no block, and the tip on another fork. It took the nonce without a word, and so signed the same bytes.
And the fork that a request was noted with was that of the command's start, so one that was signed after a wait looked reorged at once.

A retracted payment or burn was no longer looked for, and stayed retracted even if `status` found it in the queue.

## Fix

The fork is asked for just before signing. And the wallet cannot tell a request that a reorg has dropped from one that is on its way, so it no longer chooses in silence:
the command that retracts one stops with `check_declined`, and says to wait for the first, or to replace it with `--nonce`.

A retracted payment or burn that was never confirmed is looked for before each repeat. If the queue has it, and it is not known to have failed, the command stops once to say so, as for a transfer, and the next gets a nonce of its own.
At first the stop was made only once, and three commands could still collide. Both stops are now cases of the rule of [N276](N276-a-third-command-takes-the-nonce-in-silence.md).

## Cost

One more call to a base node for each request that goes to the base chain. The repeat of an interrupted request that a reorg has dropped needs `--nonce`.
The repeat of a forced request that a feed showed as reverted, and that is still in the queue, now stops once and is then a payment of its own.

## Tests

`TestAnOrderDoesNotPassForOneThatWasOnItsWayDuringAReorg`, `TestAForcedPaymentDoesNotPassForAMissingOneThatHasReachedTheQueue` and `TestAReorgBeforeARequestIsSignedDoesNotRetractIt` in `test`.
