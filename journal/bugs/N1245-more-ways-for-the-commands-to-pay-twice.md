# N1245: more ways for the commands to pay twice, or to answer wrongly

## How it showed

An internal review of the fixes of W2, W3, W7 and S6 showed each of these on real processes. All but the last repeated, and passed without their triggers.

| | Steps and result | Cause |
| --- | --- | --- |
| 1 | A payout's deposit row is refused, and she pays it with `transfer --order`. A rerun pays it again, with a new order | `findDeposits` searches only the queue, which has no transfers |
| 2 | The same with a declined payment row | `internal/payout` checks no other layer |
| 3 | A plain `pay` ends with 4, and another device transfers with its order. Her next `pay` to that payee sends it again | `checkLayerOf` passes over an order that the wallet drew |
| 4 | A reorg drops a waiting `transfer --order`, and her phone pays the bill. The command puts the transfer back | `await` checks no layer |
| 5 | `payout --new` fails early, and its repeat without the flag ends with 0 and pays nobody: if the last payout's wait had timed out, if `--name` ran in between, or if the file has moved | `Intent.Check`, `intent.End` and `IntentOf` |
| 6 | A declined row of 6.00 is paid 2.00 by hand. With its receipt pruned and no follower, it is called paid | `goByOwnRecord` goes by `fate.IsUsed` |
| 7 | A reorg drops a waiting transfer and its funding, so it ends as `insufficient_funds`. A second reorg mines both | `await` outwaits reorgs only for `expired` |
| 8 | `withdraw all` closes 4 of 12 fares that are under way. The same sum by amount waits for them | `checkGaps` passes an amount of 0 to `GapsAround` |
| 9 | A refund whose first order was forgotten says `refund_unknown` if it is repeated within about 40 blocks | `weigh` doubts the vendor's own refund, and does not wait for its proof |
| 10 | A row that was paid by hand shows its declined try's ID at the second rerun | The record does not keep `notePayment`'s ID |
| 11 | After 12 wasted codes and 65 s of silence, a withdrawal ends as `busy` | A pause ages a gap by at most 10 of its 60 s |

Rows 1 to 4 and N1242 are one mistake: the other layer is checked where a bill is signed, and not wherever one is sent.

## Fixes and tests

| | Fix | Test |
| --- | --- | --- |
| 1 | One audit judges closed rows of both kinds. On the base chain it reads blocks, which have the transfers | `TestARowThatWasPaidByHandOnEitherLayerIsNotPaidAgain` |
| 2 to 4 | The other layer is asked wherever a request leaves ([decision 375](../decisions/375-where-the-other-layer-is-asked.md)) | The same, `TestAnOrderThatTheWalletDrewIsNotSentAgainOnceTheOtherLayerHasPaidIt`, `TestAWaitingTransferIsNotPutBackOnceTheRollupHasPaidItsBill` |
| 5 | A start that signs nothing holds every earlier payout to its name ([decision 377](../decisions/377-a-payout-that-signed-nothing.md)) | `TestNothingThatFollowsAFailedStartLetsItsRepeatPassForTheLastPayout` |
| 6 | A used order is no evidence of the row's payment | `TestARowIsNotCalledPaidBecauseItsOrderIsUsed` |
| 7 | A put-back is tried for 40 blocks. Its refusal is a verdict only if it is then `nonce_used` or `expired` | `TestAWaitingTransferThatCannotBePutBackIsNotCalledRefused` |
| 8 | `GapsAround` takes 0 for the whole balance. Only level 3 asks it about burns | `TestABurnOfEverythingWaitsForTheFaresThatItWouldClose` |
| 9 | It waits up to 80 blocks for a base node to execute what a follower shows | `TestARefundWhoseFirstOrderWasForgottenCanBeRepeatedAtOnce` |
| 10 | The record keeps `PaidWith` | That of row 1 |
| 11 | A command that is told `busy` sends twice more, which outlasts the minute | `TestACommandOutlastsTheMinuteForWhichOldGapsHoldIt` |

## What it costs

A row whose confirmation was never stored ends with 4 once every node has pruned its receipt. With no `--timeout`, a command takes 90 s to say `busy`, and not 30.
A payout's record and the outbox have new fields, which older files simply lack.
