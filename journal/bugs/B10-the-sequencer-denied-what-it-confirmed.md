# B10: the sequencer denied what it had confirmed

The wrong answers are gone wherever a block has held a batch that the disks lack, most directories are empty or copies, or an administrator declares the restore ([117](../decisions/117-disks-that-have-gone-back.md)).
Two limits are left, both shown below to be unavoidable: a restore that nobody declares and nothing shows, and questions whose answers were only on the lost disks.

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

The machine now remembers the batches that it abandons. A posted batch, a header that names one (N131), or a checkpoint, that is none of its own proves that it has lost answers, be its disks empty or old.
A reorg cannot take that proof away. Base nodes remember the tip that each of the last 1,024 orders of a reorg replaced, and tell the sequencer its batch. The leader checks the forks that have ended since its machine last saw the chain.

Say that it finds a loss at height H. It neither executes nor declines a tap that has more than 43,240 blocks to live, and says `too_early` (B11, N280). So whatever it executed or declined before the loss expires by H + 43,240.
What wallets sign 41 blocks later expires after that, and the gates are shut for so long anyway (N130). Until the clock has passed that height:

- `GetConfirmation` says `records_lost` in place of `not_found`. Gateways and a follower's relay pass that on, and `client.Gate` returns `ErrRecordsLost` and does not retry.
  `kestrel status` ends with `outcome_unknown`, the explorer says it, and the web wallet sends the payment again, as on `not_found`.
- An admit of a payment that expires by then is confirmed if its attempt is on record, and declined if its refusal is. Otherwise it gets `outcome_unknown`, and is not executed. So no second gate opens,
  no declined admit is charged, and an attempt that paid is not told that another did.
- A collect of such a payment, if its nonce is unused, gets `outcome_unknown` too, unless it names a height above H. Only a sender that still has no verdict names a later height, so a late copy cannot.
  `client.Gate` takes the height from that answer and sends again under a new tag, so that no refusal from before the loss can settle the tap. The web wallet names the last height that it has heard of.

## The attempt that paid

A rider whose fare was on the chain, and whose gate had had no verdict, had to pay again (promise 22). Whether gate A's attempt had paid or gate B's, the batch was the same, so neither could be confirmed.
Now a batch holds the attempt beside each payment that an admit executed, in 8 bytes, encrypted under the sequencer's key (protocol 5 and 14.1). That makes protocol 3.

- A sequencer that adopts a batch decrypts its attempts, and has them as if it had lost nothing. A rebase posts them again with the payments that it runs again.
- A checkpoint has none. So if the payment may be final, the sequencer encrypts the attempt that is asking, and the gateway confirms it if a follower has the payment as final with the same 8 bytes.
- Every other attempt still gets `outcome_unknown`. The gateway checks the payer's proof first, as ever, so what is posted opens no gate (B6).
- A base node leaves the attempt out when it compares a forced request with what is posted. Otherwise copies of fares could fill the queue again (C5).

Smaller things would not do. One digest for a batch cannot be opened without all of its attempts, which are what is lost. A hash of 4 bytes lets a second gate open once in 2^32 tries, and with
one of 8 a payer can find two attempts that are both confirmed in 2^32 hashes. One of 16 exceeds the aim of 85 bytes a payment. Encryption maps attempts one to one, so none collide.
The attempt in the clear would do that too, but would name any gate whose generator is weak. We argued these, and built only the last.

## A regression of the fix

At first that answer was `outcome_unknown`, which a server also gives to any error that has no code, as when a call's deadline passes before its handler starts. So with no disk lost,
`client.Gate` returned `ErrRecordsLost` for 21 of 28,147 calls with deadlines of 1 to 4 ms, and did not retry. The promise check and an internal review of the fix both found it.
The answer now has a code of its own, which only the sequencer's machine gives. It refuses the question, so gateways and relays pass it on as they do `not_found`, and an older client does not retry it.
The tests are `TestATimeoutIsNotTakenForLostRecords`, in `client`, and the pages' "a timeout is not taken for lost records".

## What is left, and why

Take two histories. In both, a rider signs a fare at 12:00:00, and the operator's machines, gateways included, lose power at 12:00:01 and start again at 12:05.

| | The disks at 12:05 | Her fare |
| --- | --- | --- |
| A power cut | are as they were at 12:00:00, since nothing happened after that | has been shown to no gate |
| A loss | are copies that were made at 12:00:00 | opened a gate in the last second, and its batch never left |

At 12:05 she shows it at a gate. The disks, the base nodes and the tap are the same, bit for bit, in any design that confirms once the operator's own disks have a payment.
The first history demands that the gate opens, and that within 30 s. The second demands that it never does, and that nothing is confirmed for 41 blocks, in case the batch did leave (N130).
A declined tap in the place of the fare gives the same pair, as does a question about it. A design could answer both as a loss, and then every power cut would void the fares signed before it and shut the gates for 82 s.
Or it could store each verdict with the base nodes before it answers, and then no tap is confirmed while they are slow or down. Each gives up a promise that covers far more, so we did neither.

The copies must lack no batch that a block has held. So they are of the last block or two, or of a time when nothing could be posted, or they are empty on a chain that has never had a batch.
`kestrel members restored` now supplies the one fact in which the two histories differ. Over 1,024 orders of a reorg while the sequencer is down can hide one too.

Some histories of this kind do leave a sign, and for those a fix is possible, and was not built at first. Neither sign would close the pair above.

- A gateway that stayed up may remember a later answer. But another may send the fare first, and its word cannot be checked, so the thief of its key could void every fare that has been signed, at will.
- The lost batch may wait in a mempool. That takes a restore within one block, or a stopped chain, and the next block shows the loss. Base nodes have no call that lists what waits.

Two promises stay broken after a loss that the sequencer does know of, since its answer would need what only the lost disks had:

- **16, a lost confirmation is `dropped`.** Take a payment that was confirmed and never mined, or dropped by a rebase, and one that was never sent. Empty disks and the chain are the same for both,
  and the question is only an ID. To call the first `dropped` is to say so of every ID, final ones among them. It says `records_lost`. A drop that a backup has is still reported.
- **22, where no batch has the attempt.** A fare that was admitted and never posted can be charged later by a collect, or through the queue, as can one that a rebase has moved there.
  The chain is then the same whichever attempt paid, if any did. It says `outcome_unknown`, unless a backup has the attempt.

So promise 16 now allows `records_lost` after most disks are lost. Before that, `promisecheck` reported it as broken after `sequencer-disks`. With `-rate 500 -faults sequencer-disks,off-chain -duration 40s`
it broke 16 in 156 of 156 checks, each time with `records_lost`, and no other. 22 held in 436 checks. Before batches had attempts, such a run broke it in 10 of 649.
`not_found` says only that there is no record, and names lost disks as a cause. It comes back after the day, when no such fare can be paid any more.

## Cost

The book can take 180 bytes for each payment of the largest rebase, and does not shrink. A drop is 16 bytes larger, and snapshots change within format 4.

After a loss, a fare that was signed before it, or in the 40 blocks after, never gets a verdict at a gate, and the rider needs a new one. A phone that signs from an old height, or with
a shorter life than 43,200 blocks, is kept out for up to that long. A batch posted with a stolen key has the same effect. For that day, no ID is `not_found` at the operator.

A fare takes 8 bytes more on the base chain for ever, so 83.8 where 75.8 were measured, and 2.5 MB a second at the peak. Collects and burns take none. A full batch holds about 100,000 fares where it held 110,000,
a block's 64 MiB about 800,000 where the peak needs 60,000, and the default backlog 6.4 million, or 213 s, where it held 7.1. The longest and shortest operations are as they were, and so are the bounds that rest on them.
The chain now shows which payments were fares at a gate, though not at which. A replica computes one more SHA-256 for each admit. A follower's records are no larger, and its directory has format 3. Genesis files of protocol 2 are refused.

The limit on a tap's life has its costs in B11. A tap is 8 bytes longer between a gateway and the sequencer, and in the log, within format 4. After a loss, a collect of an older request takes one more round trip,
and a client that sends an attempt and never a height gets no verdict on it. A subscription to a base node can ask for up to 50 KB more after each reorg.

## Tests

In `internal/sequencer`: `TestEveryDropOfALargeRebaseIsReported`, `TestACertainDropThatWasForcedLaterIsNotReportedAsDropped`, `TestACertainDropKeepsItsReasonPastACheckpointThatCannotHoldIt`,
`TestAConfirmationLostWithTheDisksIsNotDenied`, and those of `lost_disks_test.go` and `lost_batches_test.go`. `TestWithItsDisksLostTheSequencerAdmitsAPostedPaymentAtNoOtherGate` used to demand `already_used`.
`TestTheSequencerRebuildsFromTheBaseChain`, in `test`, asks a gateway, a relay and the command line. `test/lost_disks_test.go` has a reorg and a late collect with real processes.
`internal/flow` has `TestATapWhoseHeightIsRaisedIgnoresRefusalsOfItsEarlierCopies`. The pages have "a confirmed payment is sent again if the operator has lost records", and "a payment that an operator with lost records doubts is sent again with the current height".

The tests of `lost_disks_test.go` used to tap the machine in the block after a loss, which no gateway can since N130, and now wait until it takes taps.
`TestAFareWithALongLifeOpensNoSecondGateAfterLostDisks` needed such a fare to be admitted at once. It now tries lives on both sides of the limit, and counts the gates that open.

For promise 22 there are `TestTheAttemptThatPaidIsConfirmedAgainAfterLostDisks`, `TestAtEveryDepthALossLeavesAFareOnlyItsOwnAttempt`, `TestAFareThatARebaseHasRunAgainKeepsItsAttemptThroughALoss`,
`TestWhatIsPostedDoesNotShowAnAttempt`, the gateway's `TestAnAdmitInDoubtIsConfirmedOnlyIfItIsFinalWithItsAttempt`, the base node's `TestACopyOfAnAdmittedFareIsTurnedAway`, and with real processes `TestOnlyTheAttemptThatPaidOpensAfterLostDisks`.
Three older tests demanded `outcome_unknown` for the attempt that paid. They now demand that it opens, and that no other does.

These could never pass, and now declare the restore and demand the same answers: `TestAConfirmationIsNotDeniedByBackupsThatHaveEveryPostedBatch`, `TestBackupsThatHaveEveryPostedBatchOpenNoSecondGate` and `TestALostBatchThatNoBlockHasHeldUndoesNoNewConfirmation`.
`TestARestartAndAReorgAreNotTakenForALoss` demands the opposite answers after a power cut.

## Still open

`TestAnUndeclaredRestoreOpensNoSecondGate`, marked, shows a restore that nobody declares. A gateway that stayed up now notices one, and withholds the sequencer's answers ([337](../decisions/337-how-a-gateway-notices-a-restore.md)):
`TestAGatewayFollowsNoLeaderThatHasGoneBack`, and with real processes `TestAGatewayThatStayedUpPassesOnNothingAfterAnUndeclaredRestore`.
It now writes what it has heard to a file, ten times a second and with no sync, so a restart changes nothing: `TestAGatewayThatRestartedPassesOnNothingAfterAnUndeclaredRestore`.
One that is new, was restored too, or heard none of the lost entries is back in the pair of histories above. So is one that was away until the restored group had grown a longer log and changed its leader, for which we built nothing.

A second look tried the only rule that needs no witness: a group that starts from its disks doubts all that is older. The marked test passed, and `TestARestartAndAReorgAreNotTakenForALoss` and `TestReorgsDuringAPowerCutAreNotTakenForALoss` failed.
Every power cut would void every ticket, so it was undone. A gateway that asked its peers would let a stolen gateway stop them all.

An internal review found a cost of that file. If the base chain goes back to before a loss that a gateway has heard of, it takes the next, lower one for no news, and a restart no longer frees it. That is [N1520](N1520-a-gateway-was-stuck-after-the-base-chain-went-back.md).
The file at first left out that a restore had been noticed. The restored log soon outgrew it, so after a restart the gateway confirmed a fare at a second gate. It now keeps that too.

## On version 5

On version 5, it is P7's one exception, which no sequencer can avoid. `TestLostDisksCostOnePassageForEachConfirmationInNoBlockAndNoTicket` tests its bound.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestAnUndeclaredRestoreCostsOnePassageAndNoMoney`.
