# B10: the sequencer denied what it had confirmed

This is fixed wherever the disks, the chain and the tap show the loss. Three cases are left in which they do not. They follow from choices of design, and other designs would close them.

## How it showed

The review of c93af6f found these. After a rebase that dropped over a million payments, the oldest were `not_found` and not `dropped`. A payment that was dropped for certain, and then forced
during another outage, stayed "dropped, certain" though it was final. After lost disks, a confirmed payment that was on no fork was `not_found`. In `promisecheck` such a fare opened a second gate,
a tap that had been declined was charged, and an attempt that had paid was told `already_used`.

## Cause

The book of drops held a million writes, and the backlog may be six million. A rebase from a checkpoint reviewed only provisional drops, though a certain one's bytes stay valid.
And a sequencer that had rebuilt from the base chain answered as if it had always known all that it had said.

## Fix

The book grows, at each rebase, to a million more than all that this could drop. A drop records its sender and nonce, and a checkpoint in which that nonce is used
turns it into `nonce_used`, about which a gateway asks a follower. Other certain drops keep their reason.

The machine now remembers the batches that it abandons. A posted batch, a header that names one (N131), or a checkpoint, that is none of its own proves that it has lost answers, be its disks empty or old. Say that it finds one at height H.
Wallets set the expiry 43,200 blocks ahead, so whatever they signed before the loss expires by H + 43,200, and whatever they sign from the next block on expires later. Until the clock has passed that height:

- `GetConfirmation` says `records_lost` in place of `not_found`. Gateways and a follower's relay pass that on, and `client.Gate` returns `ErrRecordsLost` and does not retry.
  `kestrel status` ends with `outcome_unknown`, the explorer says it, and the web wallet sends the payment again, as on `not_found`.
- An admit of a payment that expires by then is confirmed if its attempt is on record, and declined if its refusal is. Otherwise it gets `outcome_unknown`, and is not executed. So no second gate opens,
  no declined admit is charged, and an attempt that paid is not told that another did.

A posted payment with a later expiry and no attempt is `spent`, which says that it may have been paid, and no longer `already_used`.

## A regression of the fix

At first that answer was `outcome_unknown`, which a server also gives to any error that has no code, as when a call's deadline passes before its handler starts. So with no disk lost,
`client.Gate` returned `ErrRecordsLost` for 21 of 28,147 calls with deadlines of 1 to 4 ms, and did not retry. The promise check and an internal review of the fix both found it.
The answer now has a code of its own, which only the sequencer's machine gives. It refuses the question, so gateways and relays pass it on as they do `not_found`, and an older client does not retry it.
The tests are `TestATimeoutIsNotTakenForLostRecords`, in `client`, and the pages' "a timeout is not taken for lost records".

## What is left, and why

The machine's answer is a function of its disks, the chain and the tap. In each row those are the same in two histories, and the second demands the answer that is wrong in the first.

| The history that goes wrong | The one that looks the same |
| --- | --- |
| The disks are put back to copies that lack no batch of the fork that the next leader sees, or are emptied when that fork has none. A confirmation is then `not_found`, its fare or a declined tap is judged afresh, and nothing waits for lost batches (N130) | A power cut at the moment of the copy, or a first start, with nothing lost. With no reorg the copy must be of the last block or so, or of a time when nothing could be posted. With a reorg that drops the later batches it may be 40 blocks old: an internal review of the fix got `not_found` and a second open gate with one of about 23 |
| A fare that was signed to expire after H + 43,200 opened a gate, and is shown at another | A wallet signed the same bytes after the loss, or one with that longer life did and has not shown them |
| A collect was declined, and its late copy comes after a top-up | It is new, as when a payee collects a lost fare again, which is the only way to be paid for it at once |

Nor can a lost confirmation be called `dropped`, as promise 16 asks, or an attempt that paid be confirmed again: the chain shows neither the ID of the one nor the attempt of the other.
So `promisecheck` still reports 16 as broken after `sequencer-disks`, and says when the operator has owned up to it.
`not_found` says only that there is no record, and names lost disks as a cause. It comes back after the day, when no such fare can be paid any more.

None of the rows is impossible to close. These ways were weighed, and not built:

- The sequencer can see that the fork number has changed since its disks were written, and could take every restart across a reorg for a loss. That closes the part of the first row that needs a reorg.
  But a power cut and a reorg, which P7 says do no harm, would then void every fare signed before them, and take `not_found` away for a day. We chose not to.
- Base nodes could keep the highest batch number that any fork has held, and tell it. That closes the same part at no such price, and is the better cure. It needs new replicated state in the base chain, and a new field in its API.
- A limit on the life of an admitted fare would close the second row. It would have to be a wallet's 43,200 blocks, since fares that are signed after a loss stay in doubt for as long as the limit exceeds that.
  The benchmark admits fares that last over twice as long, so that every load generator signs the same bytes, and all of those would be refused.
- A gate could mark each tap with the height at which it was first sent, which would close the last row.

## Cost

The book can take 180 bytes for each payment of the largest rebase, and does not shrink. A drop is 16 bytes larger, and snapshots change within format 4.

After a loss, a fare that was signed before it, or in the same block, never gets a verdict at a gate, and the rider needs a new one. A phone that signs from an old height, or with
a shorter life than 43,200 blocks, is kept out for up to that long. A batch posted with a stolen key has the same effect. For that day, no ID is `not_found` at the operator.

## Tests

In `internal/sequencer`: `TestEveryDropOfALargeRebaseIsReported`, `TestACertainDropThatWasForcedLaterIsNotReportedAsDropped`, `TestACertainDropKeepsItsReasonPastACheckpointThatCannotHoldIt`,
`TestAConfirmationLostWithTheDisksIsNotDenied`, and the first three of `lost_disks_test.go`. `TestWithItsDisksLostTheSequencerAdmitsNoPostedPayment` used to demand `already_used`.
`TestTheSequencerRebuildsFromTheBaseChain`, in `test`, asks a gateway, a relay and the command line. The pages have "a confirmed payment is sent again if the operator has lost records".

These are expected to fail, two for the first row and one for each other: `TestAConfirmationIsNotDeniedByBackupsThatHaveEveryPostedBatch`, `TestAReorgDoesNotHideALoss`, `TestAFareWithALongLifeOpensNoSecondGateAfterLostDisks`
and `TestADeclinedCollectIsNotChargedAfterLostDisks`.
