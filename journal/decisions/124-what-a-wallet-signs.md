# 124: How does a wallet choose what to sign?

**This holds in part.** How a new order is drawn holds. The rest is replaced ([530](530-a-purchase-is-its-order.md)).

## The problem

A purchase had no identity but its bytes. Before it signed, the command line ran a row of guards, each of which asked the network whether this might be a repeat, and rewrote the outbox.
They still left B8, N365, N400 and N432 open. With orders, the chain charges one order once. What remains for a wallet is to choose the order, and to say truly what became of it.

## The design

The wallet gathers facts from its own outbox, one pure function (`internal/wallet/choose`) decides, and the wallet acts. The pages have the same function, and `docs/order-cases.json` holds both to it.
Each request has one state, which is what the rider was last told. Nobody is asked about earlier payments until the chain says that an order is closed.

None of the choices below was timed. They were settled by counterexamples.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A base node shows an unpaid order as closed | Ask before signing, and take a new order. But a liar's charge is just what closes it, so the repeat would be charged too | Sign the next try and hear `nonce_used`. Go on to a new order only if a base node shows that it was never paid. Otherwise stop once |
| That try finds an earlier one paid | Report success. With no `--order` it may be a second purchase, and one payment would pass for two | Success only if she named the order, this wallet signed the ID, and the amount is the same |
| Nobody took it (status 3) | The next try. A script that retries through an outage would use up all 32 | The same bytes |
| An earlier request has no answer | Always send it again and stop. Commands that run side by side would stop each other | Only once its command has ended. Each holds a file lock, which the kernel drops with it |
| A named order was confirmed for another amount | Stop at once. It may have been lost or have failed | Stop only if somebody still shows it as taken. Another try is harmless |
| A copied directory | Tie the run to host and path. A backup that is put back has both | Tie it also to the boot, and to the outbox's inode and time of change. A mismatch costs one draw |
| An account not yet seen open | Draw for every purchase. A burst in one block would overflow a window of 8 gaps | Count within a block, and draw in each new one |

**The opening was the surprise.** A new rider pays, hears `unknown_account`, tops up, and pays again. Her deposit has closed the first order, and the default would retry it.
So on that refusal the wallet asks a base node, and lets the order go if no deposit could leave it open. A ticket or a forced payment behind the opening deposit is drawn 64 blocks above it.

## A height with no network

A ticket expires 43,200 blocks after its guess, and a gate takes it with 0 to 43,240 blocks to live. So the guess may be a day too low, and hardly at all too high.

| Guess, E blocks of clock time after hearing H | Fails when |
| --- | --- |
| H | she is away for a day |
| H + E | the chain stood still for 80 s, or her clock is that fast |
| H + 0.9 E | the chain stood still for a tenth of the time, or she is away for ten days |
| **H + max(0, E − 21,600)** | chain and clock drift 12 hours apart, either way |

A clock that was put back gives H. The newest answer replaces H even if it is lower, so a gateway's false height lasts until the next answer; a run or an opening that rests on it is dropped then.
Only a base node's word that orders are on outlasts a gateway's denial. A plain draw is always above the wallet's last, since no rule bounds a plain nonce.

## What is worse, or stays

- A repeat of a confirmed payment that names no order is charged.
- After a decline of 20.00 and a payment of 1.00, the remaining 19.00 is a new order, and a liar can charge it beside the 20.00.
- Each layer has its own window. A wallet refuses its own order on the other layer, but a second device does not know of it.
- A copy of a wallet shares its unpaid orders. If both repeat one in the same block, for the same amount, both report the one payment.
- An order that was drawn at a false height can still be charged some day, so the wallet keeps to it until she says `--new`.
- A wallet that signs only tickets never hears that other devices' draws have pushed its run out of the window. Its tickets are `spent` until it names an order, or the run is 21,600 blocks old.
- With only a gateway, an unpaid order that is closed holds up that payee until `--new`.
- Until orders are on, a released wallet with the same key takes the nonce that this one counts next. On a released cluster that gave `nonce_used` until a base node showed it, and then one `check_declined`.
  Counting downwards would avoid it, but the run would lie in the lowest gap, and eight unused tickets would close it.

## Old tests and new

Unless listed, a test kept its name. `stops` accepts any answer that finds the order closed, since which one depends on whether the operator still remembers the payment.

| Change | Tests |
| --- | --- |
| The repeat names its order | in `repeats_test.go`, "nobody has told the wallet" and B8's; in `repeats_devices`, both for another device; in `repeats_putback`, the two of a silent operator and the one put back; in `repeats_unseen`, the unseen reorg and the two "is gone"; `repeats_queue`; `…SignedForTheQueueThatTheOperatorDropped…`; `…ANonceThatIsSaidToBeUsed`; `…OnlyStatusSaw…`; `…IsNotOnlySigned…`; in `liars`, both "declined, and another" |
| It names nothing, and the failed copy is `declined`, not `nonce_used` | `TestAForcedPaymentThatFailedIsNot…ItsRepeat`, `…WhoseCommandWasKilled…`, `…ThatAnotherSubmitted…`, `TestATicketThatItsPayeeForced…`, both of a ticket that a gate refused |
| A failed request is charged later, which takes a plain nonce | both `…FailedAndWasThenCharged…` (one sees the failure in `status`, one names the order), both `TestStatusDoesNotDeny…` of a declined payment, `TestAHistoryDoesNotBringBack…`, `TestAForcedBurnWithNoClaimYet…`, `TestAFailureIsTheFate…`, the overdraft of `TestForceFallback…` |
| Another purchase has its own order, so it passes where it was stopped | `TestASecondPurchaseIsNotPassedOff…`, `…DoesNotVoidARivalInSilence`, `TestATicketMakesUp…`, both `…OnItsWayDuringAReorg`, and in `repeats_putback` the transfers to others; a second transfer beside an unpaid one says `--new` |
| The scene needs `--order` to share a nonce | "another machine takes its nonce", `TestAStopSaysThatAtMostOne…`, `…DeclinedPaymentThatIsNowConfirmed` |
| The reorg comes while it asks about a fee, not a nonce | `TestAReorgBeforeARequestIsSigned…` |
| Each request has its own stop | `TestAStopNamesEveryRequest…` |
| Silence is of a tap, not about a confirmation | `TestSilenceAboutAPaymentStopsOneOrderAndNoWithdrawal` |
| **Weaker:** the 19.00 names the order | `TestTheWalletIsNotChargedBesideADeclinedPayment` |

| Old name | New name |
| --- | --- |
| `TestAForcedPaymentIsNotRepeatedUntilABaseNodeShowsHowItWent` | `…IsChargedOnceThoughNoBaseNodeShowsHowItWent` |
| `TestAReorgDoesNotEndTheWaitForAForcedPaymentThatFailed` | `TestAReorgDoesNotChargeAFailedForcedPaymentBesideItsRepeat` |
| `TestWithNoTimeoutAPaymentWaitsForTheForcedOneBeforeIt` | `…IsMadeThoughTheForcedOneBeforeItIsUnjudged` |
| `TestARepeatOfTwoTriesWithDifferentNoncesIsStopped` | `TestARepeatOfTwoTriesVoidsBoth` |
| `TestARepeatThatNobodyWillRefuseStopsIfItsNonceIsTaken` | `…KeepsItsOrder` |
| `TestAForcedRepeatStopsOnceIfAnotherInTheQueueHasItsNonce` | `TestAForcedRepeatVoidsNoOtherInTheQueue` |
| `TestARepeatStopsOnceIfAConfirmedTicketHasItsNonce` | `TestARepeatDoesNotTakeAConfirmedTicketsOrder` |
| `TestSweepIsNotUndoneByAReorgThatAnOldBaseNodeHides` | `…ThatItDoesNotSee`: the same reorg, without a node from before the release |
| `TestTheNonceOfARepeat`, `TestWhichOrdersTwinsStop` | `TestTheTableOfCases` |
| `TestASilentFollowerLeavesMostOfACommandsTime` | deleted: no follower is asked before signing |

The tests of `internal/wallet`'s outbox ask the same of orders as they did of nonces.

One restatement was wrong at first. In `…DeclinedPaymentThatIsNowConfirmed` the wallet itself signed a ticket for the declined order, and its next `pay` was then a new purchase.
That is right, or the `pay` would void her ticket. The old test's wallet signed no such ticket, so another device now does.
