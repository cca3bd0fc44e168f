# N92: a forced payment that had failed was charged beside its repeat from the same wallet

## How it showed

An internal review of the clients found it, with no fault and an honest operator. `kestrel force pay dave metro 60` failed in the queue. The rider heard so from her payee, and paid again from the same wallet
without running `status`. The payee then sent the old bytes, which were in a public block, and 120.00 was charged for a bill of 60.00.
The pages had the same gap until a poll had found the failure on a base node, and meanwhile gave "Processed" a green tick.

## Cause

Before signing, the command line looked for a forced request only until its block was out of a reorg's reach, and never asked how it ran. The pages did not look.

## Fix

Before it signs a payment or withdrawal, each wallet looks at its forced ones of that kind and payee. If a base node has executed one and its nonce is unused, it has failed, and the new one takes that nonce.
In the 40 blocks between the run and that answer, nothing is signed, except that the command line gives the new one the old nonce if a follower says that the old one failed.
The first fix also believed a follower that said it took effect, and an internal review of that fix pointed out that such a lie left the repeat unguarded.
"Processed" is shown as a warning, except of a top-up, which cannot fail.

A later internal review of the fix, with real processes, was charged twice in two more ways. The repeat was signed unchecked if no base node was named, or none answered: it now ends with `unavailable`.
And a `force pay` that was interrupted before its answer was never looked for: the outbox now notes it, as `offered`, before it is submitted.

## Cost

After a forced request has run, another to the same payee waits for up to 40 blocks, even if the first took effect and everybody is honest. Exits and sweeps do not wait.
The command line does the waiting itself, until its `--timeout`: refusing at once failed the ordinary payments of `TestCommandsAtOnceNeverCollide`. The pages say to try again.
Until a base node has answered about a forced request, the command line signs no other of that kind to that payee, even if the first took effect long ago. Forcing writes the outbox once more.

## What is still open

The same review found that the payee can send the failed bytes first. If a base node shows their nonce used by the time of her repeat, some 40 blocks later, the command line takes the forced payment
for a success, and signs the repeat with no `check_declined`. One fix has not been tried: read the receipt of the queue's own run, and warn once if that failed.

## Tests

`TestAForcedPaymentThatFailedIsNotChargedBesideItsRepeat`, `TestAForcedPaymentIsNotRepeatedUntilABaseNodeShowsHowItWent` and `TestAForcedPaymentWhoseCommandWasKilledIsNotChargedBesideItsRepeat` in `test`.
`TestAForcedPaymentThatFailedAndWasThenChargedIsNotRepeatedWithoutAWarning` is expected to fail.
"a forced payment that has failed unseen is not charged beside its repeat", "a forced payment that a follower falsely says took effect is not charged beside its repeat" and "a forced payment whose outcome is not known gets no tick" in `web/test/once.test.ts`.
