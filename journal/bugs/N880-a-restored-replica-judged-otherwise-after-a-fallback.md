# N880: a restored replica judged otherwise after a fallback

## How it showed

Seed 68 of the simulation broke P6. A replica came back on an empty disk, took a snapshot, and guaranteed a payment that the others had confirmed without a guarantee.
The guarantee is in the batch, so it would have sealed another batch than theirs. No release has this machine. It was older than the changes to Raft and the queue that we first suspected, which only moved the seeds.

## Cause

A fallback runs entries ahead of a late batch, and the machine books them with that batch. If the batch is posted late enough, the fallback is final while the batch is not yet fixed.
A replica that is restored then finds those entries in the final state, and never runs them. One that kept running still counted them, in two places:

- It reserved a forced payment to the float until the batch was fixed. So it had less free float: 0.14 against 0.48 in the seed.
- Its hold still treated the entries as able to move. So it answered `unavailable` to a tap that the restored one confirmed. No seed showed this; we found it by asking what else is derived from those entries.

In both the restored replica was right, since what is final cannot fail or move.

## Fix

A batch's tally keeps the position of each forced payment to the float, and those that are final are not reserved. An exposure is renewed once the final state has passed its lowest height.
Nothing that is stored changes.

To recompute whenever a fallback turns final would have mended both, but once a block, just as an operator comes back under load. It was not built.

## Cost

A hold may be recomputed once more for each 24 blocks in which fallbacks turn final. That was not timed.

## Tests

`TestReplicasAgreeOnTheFloatOnceAForcedPaymentToItIsFinal` and `TestReplicasAgreeOnWhoWaitsOnceAFallbackIsFinal`. Each fails without its half of the fix.
