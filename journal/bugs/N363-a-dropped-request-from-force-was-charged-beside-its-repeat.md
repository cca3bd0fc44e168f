# N363: bytes from `force pay --sign-only` were confirmed, dropped, and charged beside their repeat

## How it showed

An internal review of the fixes for [N276](N276-a-third-command-takes-the-nonce-in-silence.md) to N278 and N360 gave such bytes to the payee, who sent them to the operator. After an outage they were dropped.
The rider's next payment got a new nonce, and the payee's copy was then confirmed too.

## Cause

The wallet did not ask the operator about a request that was signed for the queue. It left that to its look at the base chain, which says nothing of one that no block holds.

## Fix

It asks about those too, as about tickets. One that is dropped is written off. It may still be on its way to the queue, so it is a rival, and a repeat stops for `--nonce`.

## Cost

Such requests count among the 32 tickets that are asked about. An operator can cause the stop, by calling one dropped.
One that the operator has lost looks like one that was never sent, and is guarded only once `status` has said that it is gone.

## Tests

`TestARequestSignedForTheQueueThatTheOperatorDroppedIsNotChargedBesideItsRepeat` in `test`.
