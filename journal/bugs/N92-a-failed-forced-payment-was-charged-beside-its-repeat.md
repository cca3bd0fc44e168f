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

## Cost

After a forced request has run, another to the same payee waits for up to 40 blocks, even if the first took effect and everybody is honest. Exits and sweeps do not wait.
The command line does the waiting itself, until its `--timeout`: refusing at once failed the ordinary payments of `TestCommandsAtOnceNeverCollide`. The pages say to try again.

## Tests

`TestAForcedPaymentThatFailedIsNotChargedBesideItsRepeat` in `test`.
"a forced payment that has failed unseen is not charged beside its repeat", "a forced payment that a follower falsely says took effect is not charged beside its repeat" and "a forced payment whose outcome is not known gets no tick" in `web/test/once.test.ts`.
