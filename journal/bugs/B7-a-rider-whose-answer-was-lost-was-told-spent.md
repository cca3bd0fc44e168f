# B7: a rider whose answer was lost until finality had paid, and was told `spent`

## How it showed

The review of c93af6f had a gate lose the answer to a tap for three minutes. When it sent the same attempt again, the fare had been paid and the gate stayed shut.

## Cause

The sequencer forgot which attempt admitted a payment once that payment was final.

## Fix

The machine keeps a *passage* for each of the last 22 Mi payments that took effect with an attempt: 16 bytes of SHA-256 over the ID and the attempt, and the position.
An admit whose nonce is used is looked for there before it is told `spent`. At 30,000 admits a second they last 769 s, of which 128 pass before finality.
The limit is a count, so an outage uses none of it up, and a higher rate shortens it. A passage is added when its payment is executed, and a rewind cuts off
those that it undoes, so finality has no work to do. They are in the snapshot.

Eight bytes would have saved memory, but with 2^32 hashes anyone could then find two attempts that are both confirmed.

A sibling: a payment that a rebase undid can be final inside a checkpoint, where the sequencer cannot see it. The book of drops still has its attempt. That attempt, and no other,
now gets `nonce_used` from the sequencer, which the gateway takes to a follower. The gate hears a confirmation, `spent` or `outcome_unknown`.

No attempt outlives the loss of most of the sequencer's disks: see B10.

## Cost

Up to 840 MB of live heap in each replica, and 17 bytes a passage in each snapshot, some 400 MB at the most. One more SHA-256 for each admit,
and up to 24 lookups for one that is `spent`. Snapshots change within format 4.
In one run on a busy machine, a full set took 737 MiB, 392 MB of a snapshot, 1.3 s to encode and 3.7 s to load. To add one took 0.2 µs, and a miss 2.8 µs.

## Tests

In `internal/sequencer`: `TestTheAttemptThatPaidOpensAfterAnOutageOfThreeMinutes`, `TestOneAttemptIsAdmittedBeforeAndAfterThePaymentIsFinal`,
`TestTheAttemptThatPaidOpensWhereARebaseHasMovedIt` and `TestOnlyTheAttemptThatPaidIsLookedUpAfterACheckpoint`. The second, and `TestOneFareOpensOneGateThroughARebaseAndFinality`
in `test`, used to demand `spent` for the attempt that paid. In `ordering`: `TestPassagesKeepTheNewestInBoundedRoom`, and `TestRandomHistories`, whose odd seeds keep only six passages.
The simulation no longer lets finality excuse a `spent`.
